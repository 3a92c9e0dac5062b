# Changed checks: the promises from outside

The checks in `lab/promises` and `lab/campaign` were changed while the known bugs were being mended. Somebody who wrote
none of those changes compared each with the check before it, by reading. The runs are in [the record of checks](../promise-checks.md).

The patience of 120 s, the tolerance, the number of values and the number of rounds that are kept are as they were.

## Looser than before

| change | was the old check wrong? | verdict |
| --- | --- | --- |
| After a full stop with a late voter, the rest may wait. | Yes. It asked four of five voters to go on, which lost rounds. | Sound. The cluster must name the late node, and publish once that is back. The check does not insist on the wait, but a wrong answer after going on is still a violation. |
| After two lost disks the cluster may ask for an override. | Yes, where the two may be a majority of the voters. | **Too loose.** `two-disks`, `ledgers` and `eleven-expired` were excused on five healthy voters too, against §F5 and the script's own README. They no longer are. `old-disks`, `two-old-disks` and `lost-result` keep the excuse, since they first stop voters for long enough that votes move. |
| An override with `--first-round` may lose the rounds after the last safe one. | There was no such episode. | Sound. Such a round may not come back with other banks, and the latest round may not go back. It is generous in one way: the last safe round is often the latest at the start of the episode. `eleven-expired` now marks it at the fault. |
| After an expulsion the open round may be abandoned, or answer `wrong_key`. | Yes. That round cannot go on under a key that the revoked bank holds. | **Too loose.** A revocation with no new key was excused too, though it must cost no round. Now it is excused only if a new key was waiting for its first round; in an added model, if any key was replaced before. The check still does not see whether the abandoned round had its quorum. |
| Banks send again while two nodes are down at once. | Yes. For its first 10 s a piece may be on just those two. | Sound. `eleven`, which checks §S3, still destroys the banks' ciphertext. |
| In `two-old-disks` the third voter came 15 s late, and not 30 s. | No. The change was not among those listed. | **Undone.** It is 30 s again. |
| The campaign ends the revoked bank's turn when its certificate expires. | Yes. No node takes its connections then, so the turn never ended. | Sound. Until then every receipt for it is still a violation. The campaign of seven minutes that showed the wait now ends, with a new seed. No test covers this. |
| The campaign counts a round as abandoned by order if `publish` says that it abandoned it. | Yes, for the round of an expulsion. | **Too loose.** It believed any number of such rounds, even before the revocation. It now believes one for each model, and none before the revocation has begun. No test covers this. |
| The doctored record for `logged` abandons the round after the last. | Yes. The old lie could name a round that a restore had skipped. | Sound. |

## Stricter than before

These are as strict as they claim: round 0 is never the latest after a restore; a revocation and `stale` hold across a restore; a refused order to abandon
excuses nothing; `forbidden` is a violation once a suspension has ended; and only a revoked or drained node may exit as revoked or removed.
The checks `served`, `gap`, `expelled`, `advised` and `unattended` are new, and each catches its doctored record.

## Other changes made in this check

- The campaign still excused a status that named round 0 after a restore, which is bug 90. It now excuses only a status that says that it does not know.
- The script's operator gave a lossy override to a node that had merely not heard from the others, against that node's own advice. It now waits, and a wait
  that does not end is a violation. This change, and the others above, have not been checked by a third person.
- The script could crash on a status without a latest round, and on a folder that a node deleted during the search for keys.
- The relay between the nodes runs at a higher priority where it may. On overloaded cores it made every link seconds slow.
