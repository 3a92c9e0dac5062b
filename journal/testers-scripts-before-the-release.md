# The testers' scripts before the release

Earlier testers left scripts that showed the bugs of 5a25a4ca and c092c165. They are not part of the project. A model that wrote none of the product ran them again, on four or five cores of a busy machine.

**They found one loss**, which is fixed. Every listed script now finds the product right, some after [a change](#scripts-that-had-to-change).

| scripts | how many | right at ed4ec82b | right at ab74ca6c |
| --- | --- | --- | --- |
| 5a25a4ca, A: receipts, results and votes | 11 | 11 | 11 |
| B: the model of differences | 25 | 25 | 25 |
| C: backups, restores, orders and upgrades | 33 | 33 | 33 |
| D: training, files and statistics | 55 | 55 | the 2 that ran |
| E: rounds that stop | 21 | 21 | the 20 that ran |
| c092c165, A: losses of the cluster | 10 | 9, and one that failed 3 runs of 29 | 10 |
| B: wrong answers at a bank | 22 | 22 | not run |
| C: the main path | 4 | 4 | 4 |

The script of section E that was left out at ab74ca6c is `restarted_node_never_catches_up`. It takes nine minutes, and ran only once.
The controls were not run. One change to the product, 3d318072, came after ab74ca6c and was only read.

Seven scripts that show a race ran five times at ed4ec82b. Six passed each time: `third_voter_is_behind`, `two_disks_of_five`, `counted_update_voids_the_round`, `expiry_takes_the_model`,
`stricter_terms_block_the_replay` and `interrupted_gift`. The first of those also passed once with each of its four variants.

## The loss

The seventh, `applied_is_not_logged`, failed in its fourth run, and then in 2 of 24 more. It slows one voter's log on three nodes, kills all three, and wipes the other two disks.
The surviving log had every receipt, and the recovery said so. But the round could not publish, since "every copy is gone" of a piece.

A kept folder showed why. The survivor had deleted its pieces and earlier sums for a sum that three nodes had reported, and its own log had none of those reports.
It made the right result, but was that sum's only signer, so the two empty nodes would not copy it. [Deletions now wait for the log](third-log.md#deletions-wait-too).

A first script that aimed at this killed the nodes as soon as any sum was deleted. It passed 8 runs of 8, so that is not the moment. The second, `deleted_on_unlogged_reports`, watches for a deletion whose reports the log lacks.

| script | before the fix | with the fix alone | at ab74ca6c |
| --- | --- | --- | --- |
| `applied_is_not_logged` | 3 of 29 failed | 0 of 24 | 0 of 5 |
| `deleted_on_unlogged_reports` | 3 of 8 saw the deletion, and 2 failed | none of 24 saw it | none of 5 saw it |

This script had passed five runs in a row before, on code with the same fault. A failure in one run of ten gets through five runs more often than not.

## Scripts that had to change

[The patch](checked-tests/testers-scripts-before-the-release.patch) has each change. The first was made before any run, and the others after a script had failed.

| script | why it failed | the change |
| --- | --- | --- |
| those on backups, and on upgrades | Two operators are now the default | Their cluster files let one act alone, as it could when they were written. So they do not try two operators |
| `backup_without_model`, and the library of six others on snapshots | A keeper now keeps replaced snapshots for a revert, and it waited for exactly one | It looks only at the newest. The older ones are not copied again, which is [bug 589](bugs/589-an-older-snapshot-stays-at-two-copies.md) |
| `two_disks_read_zero` | A spare now takes a paused node's place at once, so the sum had three copies | It uses three nodes, and pauses none. The verdict is the same, and the changed script shows the bug at 5a25a4ca |
| `healed_reads_stall` | A failed read is no longer logged as damage | It counts the new line too |
| `third_voter_is_behind --drained` | A drain below five nodes now asks | It gives `--yes` |
| `one-operator-and-no-trail.sh` | It searched the ordinary log, and took a proposal's exit status for a revocation | It reads the audit log, and checks that the revocations take effect only with the second operator. At c092c165 it reports the gaps, and then cannot go on |
| `trees_example` | The example that it imported has gone | It tries the same four mistakes on `sealedsum.trees`. Three are refused by name, and the restart gives all banks one model |
| `poison_and_go_back` | The banks now decline the ruined round, so its loop waited until it was stopped | The operator reverts. The next round descends from round 5, with an ROC area of 0.846 against 0.847. Its first version asked for the round that the revert abandons |

The three scripts of c092c165's section C that run nodes as other users first failed to start, since the tester's temporary folder was closed to those. That was no fault of theirs or of the product.

## Scripts that are in no section

| script | commit | what it gave |
| --- | --- | --- |
| five other shell scripts on operations, `four_nodes_lose_a_site`, `absent_bank_and_trials` | ed4ec82b | Right |
| `old_snapshots` | ed4ec82b | **It still shows its bug.** With all five disks put back and a quorum of half the banks, a round publishes twice. That is [a stated limit](../docs/guarantees.md#what-no-code-can-prevent). With a larger quorum the rounds stop, as promised |
| `rerun_gives_old_answer` | ed4ec82b | It ends with `Duplicate`, where it got the old rows' answer. That is right |
| `migration_refuses_the_open_rounds_updates` | ed4ec82b | No verdict. It expects an unsafe receipt, and the migration now refuses earlier, so as not to give up the open round's receipts |
| both versions of `record_load`, `two_disks`, `operator_mix` | a1cdff90 | Nothing broken, in 90 to 120 s each. `two_disks` lost two disks in each of 59 rounds |
| `soak`, `many` with 300 banks and a kill, `waits` with a starved leader | a1cdff90 | Each ran to its end, once and briefly. They only measure |

The prototypes of trees and the scripts that measure costs were not run, since they test no promise.
