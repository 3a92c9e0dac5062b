# Changed checks: the promises from outside, a third time

An independent check read every change to `lab/promises` that came with [the whole check at d313f4b](../promise-checks.md#the-whole-check-at-d313f4b) and after it. No row of the list of promises was reworded.
**Three excuses were wider than their cases, and have been narrowed.** The rest stands.

## The excuses

| excuse | what was too wide | now |
| --- | --- | --- |
| §F11, for [bug 131](../bugs/131-a-node-sleeps-through-an-override.md): a node that runs through a lossy override exits | Any node could exit with "gone back in time", any number of times, until the episode ended. That included nodes that were started after the override. | The record says when the process began, and that must be before the override. So each node is excused once at most. |
| §F3, for [bug 47](../bugs/47-chosen-base.md): key holders refuse the first round after a restore | The script also abandoned a round whose banks "have been shown different histories", which is another refusal. And it took the cluster's word, so holders that refused every such round could have passed. | Only the refusal of that mend counts. The record must show that the round's banks named different bases, of which one was lost. |
| etcd's handler of Raft messages panics on purpose | A runtime error in that handler was passed over too. | It is reported. |

Each was tried on a record or a log line that it must excuse, and on one that it must not. For §F3 that was a real run's record, with and without its banks' bases. No new run under faults was played with them.

The script still does not suspend the odd banks, as the guide has an operator do. So it may abandon several rounds in a row, each of which must now earn its excuse, and that step of the guide is not checked.
Both rows under "Given up" say truly what the mends cost. The two promises are still broken in their words, and the report says so.

## Harrowgate's second round

**At least as strict**, by reading; the 300 banks were not played again. The old case was wrong: its banks queued in the script's own proxy, so the burst never reached the nodes.

- The banks, the deadline, the seed, the stragglers' links and every assertion are the same.
- The load on the nodes is heavier in two ways. The proxy is wider, and the nodes have a budget of processor time on top of being stopped for four fifths of the time.
- `overloaded` must now be said in that round. Before, a refusal in the first round would have done.
- The wide proxy does not count bytes, but nothing in that round used the count of a fast bank.

The budget was lowered from a half to a fifth after a run in which no node was overloaded. That made the case harder, and eased nothing. But it has passed only once, on one machine, so it is not shown to overload every machine.
Its stragglers then had little time to spare, so [bug 120](../bugs/120-a-rush-holds-a-straggler-back.md) can fail it. That is not excused.

## The rest

| change | verdict |
| --- | --- |
| Nodes log at the level `debug`, and every run and case is searched for panics | Stricter. The flood's old search could not see a panic in a request. |
| The exit code after SIGTERM, a status with no latest round, the answers in `served`, at most two overrides for a lost node | New demands. |
| The time to recover includes the wait for advice | It is only reported, and is truer. |
| An operator is excused after several lost disks if fewer than five nodes voted, or more than two disks were lost | Stricter for three episodes, which were always excused. The case of three disks or more is within the row for §S3 and §F3, though the script does not check that all three had a vote. |
| The new episode `rot-in-turn` counts as several lost disks | **Lenient.** A round publishes between its faults, yet on four nodes an operator is excused once two have been struck. There it checks the answers, but not §F3. The report counts such overrides. |
| The case of rot waits until its record is in the file | It removes a race, and still fails if the record never comes. |
| A cheat's first value depends on the round | Its update is still far over the bound on the norm. |
| `cases_of_mends.py`, and two more runs | Only additions. They were not run against unmended programs, so some may be unable to fail. The case of bug 115 has five nodes, and missed [what three show](../bugs/115-a-link-that-freezes.md#the-attack-on-the-second-mend). |
