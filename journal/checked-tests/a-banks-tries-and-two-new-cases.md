# Changed tests: a bank's tries, two new cases, and the scripts of a drained node

Somebody who wrote none of these has checked them.

| test | verdict |
| --- | --- |
| [The two scripts that stop a drained node](a-drained-node-exits.md) | As strict. `dev stop` waits until the node has gone, and its folder is deleted next. Neither script ever checked how it ended. |
| `Load.insist` in `lab/promises` | As strict, by reading. A bank still gives up at the fourth `stale`, and every answer is still recorded and checked. |
| The case for §F13 | It checks what it says, and passed once more. The bank's outbox is deleted, so only the nodes can carry its receipt into the round. The last of its six receipts is not followed up. |
| The case for §A13 | It checks what it says, and passed once more. It needs status 1, and "revoked" in the node's last words. It also names §A5, of which it shows that rounds go on and the cluster settles. It does not read who vouched. |

With the race detector, each of the three scripts then in `TestResume` passed 14 times of 14. The renewal script of bug 218 passed ten times of ten, and the marks of the open bugs 220 and 225 held as often.

## Can the random runs meet the refusal of bug 225?

They never add `--despite-lost-rounds`, and may restore an earlier backup. With a backup forced between a minority's stop and its override, the later resume was refused, and the run stalled and failed. With the backup before the stop, it passed.

By reading, no episode has that order. Those that plan an override, or are excused one, take no backup, and may lose no round from before the episode.
So a run can meet the refusal only after it has already broken a promise. The script was left as it is.
