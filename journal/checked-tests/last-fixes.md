# Changed tests: the fixes after commit 3f7b5c18

A second reader, a model, read every test that had lost a line by commit ba78e019, and ran none of them for this. It wrote none of the changes below.
Tests that only gained cases, or followed a changed signature or message, are not listed.

## Weaker tests

| test | what it no longer shows | is there a reason? |
| --- | --- | --- |
| `TestTwoOfFourGoOnIfTheOthersWereLostOneAfterTheOther` | That two of four go on if only the survivor had lost the first | Yes, that sequence is bug 13. A new test demands the wait there |
| The checker's two cases in which most disks of three nodes go back | That the cluster comes back with no operator | Yes, bug 7's fix waits there. They now demand that wait's message, and still every round |
| The check `only_receipts_count` | That an update which got `forbidden` is in no sum, if the message says that it may still count | In part. The bank is told ([583](../bugs/583-forbidden-and-counted.md)), but a program that reads only the code is not |
| The simulation's check of deletions | A deletion whose other copy was struck after the node's last look | Yes, no node can know of that. Its first form took a question of any age, and now only one of the same process, within 4 s. It still excuses a node that has heard of the loss by another call |

## The other tests

| test | verdict |
| --- | --- |
| `TestAWitnessThatLosesItsDiskBeforeTheNextConfirmsIsAskedAgain` | As strict. The bank now asks again for another reason too, which the test holds off. Its author saw it fail without the check |
| `TestOneNodesWordDoesNotTakeALogAway` | As strict, with three voters. Two now keep the log, and have a test of their own |
| `TestAZeroNeedNotWaitForItsTurn` | Stricter: unmoved zeros must be exact. It asks for the plan that a model with zeros gets by default |
| `plans-of-differences.txtar` | As strict. Its larger figures are the cost of bug 325's fix |
| `a-restore-that-is-cut-short.txtar` | Stricter: the repeated command must wait for a silent node |
| `test_a_weight_may_move_only_where_float32_can_keep_the_tolerance` | Stricter: the average falls between two float32 values again, just below the limit |
| `test_a_bank_that_joins_a_job_late_ends_at_its_last_round`, `test_flare_keeps_a_job_whose_process_has_died_at_one_site` | Stricter: both have the real wait again |
| `test_a_bank_whose_late_update_enters_the_next_round_keeps_nobody_waiting_for_its_scores` | Stricter than the expected failure that it replaces: a second bank really waits |
| The liar of `late_sums_test.go` | As strict: it tells the same lie about round 1 |
| The checker's case of what a download shows | As strict: it passes two nodes through its recorder, and alters nothing |

## The partner on four nodes

[The argument](../three-witnesses.md#four-nodes) was read again after its fix. For receipts and signing it holds as the fault model now words it, in which a lost node counts as out of reach until each of the others has learnt that it is back.
The revocation of a node is outside it, and is open as bug 135. This reading missed that a node with a partner named a key without that partner, which another reader then showed.
