# An earlier final check, from 3f7b5c18 to 14c53524

[The final check](final-check.md) of the release came later.

The aim was to run, on the final code, every script of the independent testers of 5a25a4ca, the whole of `make check-promises` with 3,000 faults, and 50,000 new simulated seeds.

**It did not pass in full.** The independent check ended at 0b99370a, and nodes and clients changed after that. The developers then [repeated a part of it](#on-the-final-code) on the final code.
No run gave a wrong sum or lost a receipt. It found four bugs, and four seeds are still unresolved.

A model that had written none of the product ran it, and then wrote the fixes of those four. It had 7 to 16 shared cores of a machine with 32. The load average was about 100 to 300 at first, and about 500 for the last two commits.

## The testers' scripts

They ran with [the changes](checked-tests/testers-scripts.md) that today's interface needs. Each figure is the number that found the product right.

| section | scripts | 3f7b5c18 | 75b7aea1 | 0b99370a |
| --- | --- | --- | --- | --- |
| A, receipts, results and votes | 11 | 11 | 10 | 7 of the 8 that ended |
| B, differences | 25 | 25 | 25 | not run |
| C, backups, restores, orders and upgrades | 33 | 32 | 33 | not run |
| D, training, files and statistics | 55 | 55 | 9 of the 9 that ended | not run |
| E, rounds that stop | 21 | 21 | 6 of the 8 that ended | 1 of the 1 that ended |

- At 3f7b5c18, `repeated_recover` showed [bug 559](bugs/559-a-restart-ends-recover-for-good.md). It passed five times of five with the fix.
- At 75b7aea1, `a_full_ingress_starves_the_deadline` reported its bug: the quorum came at 41 s, for a deadline of 30 s. `two_disks_read_zero` and `k46_short_outage` ran out of time while they set up.
- At 0b99370a, `large_model_loses_update` ran out of time.

Load is the likely cause of those last four, since all had passed at 3f7b5c18. That is not proven: none was repeated on a quiet machine.

## The promises

Runs began episodes for 60 to 120 s, where the default is 300.

| commit | first seeds | runs | rounds | faults | violations | cases that passed |
| --- | --- | --- | --- | --- | --- | --- |
| 3f7b5c18 | 483101, 483201 | all 18 kinds, and 8 storms | 821 | 653 | 2 | 108 of the 111 that ran |
| 75b7aea1 | 484101, 484201 | all 18 kinds, and 8 storms | 460 | 510 | 0 | 7 of 7 |
| 0b99370a | 484501 | 6 storms | 81 | 204 | 1 | 13 of 14 |

**That is 1,367 faults of the 3,000.** There are 113 cases. At 3f7b5c18 the report had no evidence for 183 of the 331 promises.

- Both violations at 3f7b5c18 are [bug 583](bugs/583-forbidden-and-counted.md).
- Two cases there failed because three nodes with two old or empty disks now wait for `recover --missed-nothing`, since d4d7aa82. They had gone on by themselves at 99f93d02. The third named only one node to a bank that now wants a second node's word.
  All three [were changed](checked-tests/last-fixes.md), and then passed once. The first two no longer check that no operator is needed.
- In run 484502, a node ended by the storm's own SIGTERM, with nothing in its log (§F11). It had probably not yet begun to catch signals.
- At 0b99370a, `an-outage-does-not-count-towards-the-deadline-and-a-failover-does` failed, since a bank got `round_closed`. It has a deadline of 30 s, and had passed at 3f7b5c18.

Load is the likely cause of those last two as well, and neither was repeated.

**No case ran on an idle machine.** `harrowgate-with-stragglers-a-kill-and-a-burst` did not run at all. The other two that need one, the burst at starved nodes and the restart under 300 banks, passed under load at 3f7b5c18. The release was not built.

## The simulation

| commit | kind | first seed | seeds | failed |
| --- | --- | --- | --- | --- |
| 3f7b5c18 | main | 83000001 | 20,000 | 5 |
| just before c50e76ba | key holders | 1084000001 | 2,500 | 0 |
| just before c50e76ba | runs of pieces | 584000001 | 500 | 1 |
| just before c50e76ba | voters | 84000001 | 10,000 | 0 |
| just before c50e76ba | liars, and their three variants | 84000001 | 500 | 0 |
| c50e76ba | differences | 10084000001 | 1,500 | 0 |
| c50e76ba | main | 84000001 | 15,000 | 1 |
| b558aaf6 | main | 85000001 | 10,000 | 0 |
| 75b7aea1 | main | 86000001 | 20,000 | 3 |
| 0b99370a | main | 87000001 | 10,000 | 0 |

That is 75,000 seeds of the main kind, but **at most 20,000 on one commit**. The search for planted holes did not run.

| seed | what failed | outcome |
| --- | --- | --- |
| 83009616, 83015916 | A result whose fsync had failed counted as a copy | [Bug 560](bugs/560-a-moved-result-forgets-a-failed-write.md), fixed |
| 83013572, 84000547 | A closed round waited for a fetch from a hung or paused node | [Bug 561](bugs/561-a-round-waits-for-a-fetch-from-a-hung-disk.md), fixed |
| 83006633, 83006870 | A node deleted a copy just after a fault had struck another | The oracle [now excuses](checked-tests/last-fixes.md) that, within limits. In the second seed the node could have known |
| 86010323 | A node deleted a result that had moved, 6 s after it had asked who holds it. One of those had been given an old disk meanwhile | **Open.** It is beyond those limits. The node should ask again if the answer is old |
| 86006124 | After a restart, a node replaced a sound result with a link to a sum that had rotted 70 ms before | **Open.** Rot just after the link would have had the same effect |
| 584000280 | With one slow disk of three, a round of 481 ciphertexts took 150 s to publish, and the next missed the limit | **Open.** A closed round [waits for its third copy](three-disks.md) |
| 86018777 | After four drains, and damage to notes at five nodes, the round had too few witnesses, and the status asked for a node to be brought back or revoked | **Open.** The cause was not found, nor whether the wait is right |

None of the four open seeds has a test that is expected to fail. A seed replays only at its commit: `go test ./lab/simulation -run TestSeeds -first SEED -seeds 1`.

## Installing

From a fresh clone, at 3f7b5c18 and at 75b7aea1, `make demo` passed. A wheel and an install from a local git URL each ran both rounds of the README, with the clone moved away. `make test` was not run there.

## On the final code

This was at 14c53524, after which only documents changed. The load average was up to 200.

- **Scripts.** Each of the 145 passed at least once, the four that had failed under load among them. Sections A, B and D ran once. C and E ran twice, since five of their scripts lacked `--no-base` the first time.
  `banks_use_up_a_nodes_files` passed on a quiet machine, and showed [a rest of bug 428](bugs/428-banks-use-up-a-nodes-files.md) on a busy one.
- **Promises.** 56 runs of 120 s had 3,138 rounds and 3,734 faults, with one violation, in run 936225. The status counted five receipts where the checker allowed four.
  The fifth bank was revoked during its `submit`, and told that its update may still count ([bug 583](bugs/583-forbidden-and-counted.md)). The check of §R10 does not allow for that answer, and was not changed.
- **From a fresh clone,** `make demo` passed.
- **Not run:** the 113 cases of `make check-promises`, any new seeds, `make check-models`, and the two ways of installing.
