# Changed tests: four witnesses and old disks; and proofs that a loss has no fix

A second reader, a model, wrote none of these changes. It read the tests that have changed since 99f93d02, and the arguments below. It ran none of them.
Tests that only gained cases or assertions, lost their mark as expected failures, or followed a changed signature are as strict or stricter, and are not all listed.

## Weaker tests

| test | what it no longer shows | is there a reason? |
| --- | --- | --- |
| `TestFoundingHappensOnce`, `TestOldMembershipDoesNotComeBack`, `TestTwoNodesThatMissedARevocationAnswerNothingFromTheThiefsLedger` | That the cluster comes back with no operator. The word is given before the last voter starts, so what all do without it is not checked | Yes, bug 7's fix waits there. Every check of the data stays |
| `TestTwoLostDisksOfThreeCostNoRoundThatTheThirdHasWhole`, `TestTheFirstVoterGoesOnIfTheSecondLosesItsDiskAtOnce` | Going on without `--missed-nothing` | Yes, no safe rule could pass the old ones. They now also assert the wait |
| `TestAMigrationGivesUpNoReceiptUnasked` | That a migration keeps the receipts. It wants a refusal | In part. The refusal is safe, but no expected failure is left for the receipts |
| `test_whole_weights_that_are_named_like_a_variance_leave_zero` | That most values are left alone. One negative value in 20,000 passes | In part. The old mean was that of noise. To want about half below zero would be as strict |
| `TestARoundOfOnlyNewcomersHasOneResult`, and the last case of `TestHandedBasesConfirmAndDoNotOutvote` | That newcomers get a result before an older bank has fetched, and that the one with a wrong file gets it at all | Yes, that was bug 324. No second result is allowed |
| `test_a_view_that_is_hidden_by_copies_and_a_wrong_untied_is_refused` | A refusal in the first task | Yes, that task has no average to overwrite. It has three more views |
| `test_flare_keeps_a_job_whose_process_has_died_at_one_site` | A death at any moment: it sets `KNOWN_AFTER_S` to 0 | In part. The old one called only FLARE's code |
| `test_a_bank_that_joins_a_job_late_ends_at_its_last_round` | That one `LATER_START_S` serves both cases. Each sets the value that suits its answer | In part. It asserts more, but not with the real wait |
| The check `unattended` | It excuses more refusals by key holders, since a bank that names no base now counts with its last fetch | Yes, K21's fix. A base must still have been lost |
| [The scripts](testers-scripts.md) `cap_ends_a_suspension` and `revoke_dry_run_hides_lost_receipts` | That the trigger ran. Any failure of the command passes, even a mistyped flag | In part. They should want success or the one refusal |
| `TestTheWordThatNothingWasMissedIsNotTakenAgainstEvidence` | A refusal when a spare saw just one more entry. It now sees 891 more | In part. The old case is bug 553's expected failure, but one entry can be a receipt |
| `test_clipping_to_the_norm_limit_scales_only_what_training_has_moved` | That the unmoved values of a trained tensor stay | Yes, whole tensors are now clipped, and it asserts their ratio |

Since this reading, the two scripts [want success or the one refusal](testers-scripts.md), and the migration's receipts have an expected failure, `TestAMigrationKeepsTheReceiptsOfTheOpenRound`.
`TestTheWordThatNothingWasMissedIsNotTakenAgainstEvidence` is again as it was in commit 28f2d5b0. The test of the variance now wants over 40% of its values below zero, and had 50% in six runs.

## The other tests

| test | verdict |
| --- | --- |
| The campaign's `old-disks` on three nodes | Stricter: no round may be given up |
| `TestAnOverrideBesideASilentlyOldDiskLosesNothing` | As strict. It awaits the advice that it then follows, and checks the same loss |
| The three tests that delete `founded` | As strict, since another copy of a kit lacks that file. One also checks two refusals |
| `TestOnlyOrdersLowerTheNumberOfWitnesses`, `how-many-witnesses.txt`, `TestFiveNodesLessTwo...`, `TestOfFourNodes...`, the liars' `kept.go` | Stricter: four nodes need three witnesses, and have fewer excuses |
| The two `TestAForgedRestore...` | As strict. The forgery is the same, and the nodes start as real ones do |
| `TestARoundThatWasFetchedIsNotCalledAbandonedAfterTheNext`, `TestARoundOfOnlyNewcomersCannotUndoTraining`, `TestNoDisputeIsMissedAtEightBits`, the script of bug 225 | Stricter: more is asserted |
| `TestTwoPairsThatBeganEqualBothStayTied`, `test_a_newcomer_can_be_handed_the_base_of_fedadam` | Stricter: they play a round, and check its values. The second needs the new `handed=` |
| `TestNodesThatNobodyCanCallDoNotClearEachOthersMarks` | Stricter: five nodes run, and the marks must both stay and end |
| `TestALagDoesNotLetAnUpdateGoBeforeOneThatANodeHasKept` | Stricter: the kept claim must be useless. It no longer reaches the older refusal |
| `TestALagDoesNotLetTwoCallsAtOnceSignForTwoSums` | As strict: the same refusal in other words |
| The liars' `planted.txtar` | As strict for the oracle. The new check has no hole of its own |
| The voters' simulated node | As strict: it follows the driver, and no oracle has changed |
| The script of bug 22 | Stricter: the refusal is now the symptom of an expected failure |
| `insist` in the promises' load | As strict in its checks. Sending stale values again is left to bug 237's tests |
| Three cases with `liars=2` | Stricter: one liar alone was refused whatever it said |
| Three tests with `readable_mixes`, and `test_metrics_return_after_a_step_that_a_bank_missed` | As strict. The three switch the new defence off to reach the old one. In the fourth, that fetch is only a wait |
| The tests of a known seed and of adaptive clipping | As strict. The second's budget rose from 99 to 999, which pays for drawing batches again |
| `test_turning_fedadam_off_goes_on_from_its_last_step`, `test_a_run_that_died_in_a_round_leaves_nothing_to_clear_up` | As strict, for a new behaviour. Each wants one exact outcome |
| `test_round_1_keeps_its_initial_weights`, in commit 2ac94b93, read later by another model | As strict. It watches `_give_base`, which the public call and the loop both use, so it sees all that it saw. It still fails if no base is given, and asserts the same values |
| The script `healed_reads_stall` | As strict in its verdict, since the quorum needs all ten updates. Its control need not have been relaxed too |
| The script `newer_archive_drops_a_saved_round`, and the testers' library | As strict. The audit and the restore still run, though any error of the backup is accepted |

## [Tests that only their author had read](strength-put-back.md)

| test | verdict |
| --- | --- |
| K59, K63, K70, K72 | Stricter: a slow disk is no excuse, seeds replay in another process, a deletion needs a snapshot as new, and the buffer has a case |
| K66 | As strict: both cases and the reason stay |
| Bug 117's two tests | As strict while the first is expected to fail. The second alone does not demand the wait |
| `TestNodeCannotSwallowItsRevocation` | An addition. It can pass with no order swallowed |
| Bug 336's test | The old one could not hold, since no float32 is within the tolerance. **Weaker in one point:** it has one bank's move, where the old one had an average that fell between two float32 values. Nothing in it is near the new limit |
| `TestANodeCannotAskForCiphertextThatWasNeverSentWhileTheBankDownloadsItsRound` | As strict: it wants a lie and a slow download |
| K71 | Not read |

## The proofs

The cluster may always wait. So an argument that it must go on shows a trade against availability, and not that no fix exists, even where the fault model has chosen that trade.

| argument | verdict |
| --- | --- |
| [Four nodes](../three-witnesses.md#four-nodes): two that fall silent together | Holds |
| The same: the partner | **Gap.** Let A's link to B fail, and after one question its link to C. B is lost and C is silent, so `Roll.Partner` names L, and `MaySign` needs only L. Meanwhile B, C and L confirm a receipt. Only A is out of reach, and it signs without that receipt, which is bug 13. The exception for a node's revocation also leaves a part of bug 135 |
| [Two lost disks take an operator](../third-log.md#why-it-takes-an-operator) | Holds for rules on the nodes, and ends in a safe wait. An absent bank need not stop the other option for good, since the operator's word could remain beside it |
| [Old disks at most voters](../old-disks-at-most-voters.md) | Holds for the loss from the nodes' disks. **Gap** for the wrong answer: waiting for an operator or for every bank after a full stop prevents it, and is turned down only because the cluster must go on. So is the wait beside a voter that has run on. And the bank's disk does have the receipt |
| [One liar](../what-one-liar-can-still-do.md): 13, 14 and 135 on three nodes, and the flood | **Gap:** each assumes going on past a silent node. Passing over none is a fix, at the price of a stop |
| The same: 15 | Holds on three nodes. **Gap** on five, where a publication could wait for a fourth disk |
| The same: 45 and 101 | The runs are alike. **Gap:** the bank could wait for a recent signed word of the authority, and the node with an empty disk for an operator's |
| The same: 465, and 135 after two restores | Hold with the present messages, and both are safe waits. A signed name for each restore might end the second |
| [248, 286, 273 and K10](../what-a-file-cannot-say.md#why-four-of-them-stay) | Hold while the calls with no flag stay promised. Demanding a flag would end each |
| [Bug 20](../bugs/20-old-disk-of-a-holder.md) | Holds only if rounds must go on with three holders away. **Gap:** it names a wait that stops one old disk, and turns it down for availability |
| [Bug 114](../bugs/114-kept-from-the-holders.md#a-fix-that-was-undone) | Undoing the fix was sound. **Gap** in "no rule can do better": a bank's consent could name the last round for the old holders. The open round would finish, and liars could only stop the later ones |
| [Bug 139](../bugs/139-a-bank-names-a-lost-result.md) | **Gap:** "they must give it" assumes going on. The first receipt could wait until a quorum has named one history. That stalls a program that submits in turn, so it trades one stop for another |
| [Bug 198](../bugs/198-another-federations-ledger.md#what-is-still-open) | The disks are alike. **Gap:** a cluster with no founding could wait for an operator before it takes such a disk's orders |
| [Bug 218](../bugs/218-a-renewal-for-an-expelled-bank.md#why-the-rest-stays) | Holds for the present inputs. It names two fixes that were not tried |
| [Bug 220](../bugs/220-a-drained-name-comes-back.md#why-the-restore-and-the-bank-are-both-right) | The refusal is right. **Gap** in "no fix is possible": banks could keep the signed revocations, and not only their hashes |
| [Bug 325](../bugs/325-small-moves-are-dropped.md) | The count holds for the present flags. **No proof:** a fix worked, and was undone because it doubled the bytes |
| [Bug 437](../bugs/437-an-abandoned-round-is-shown.md) | **Gap:** it assumes that rounds go on. Even then, a node that saw the round published could sign later rounds and still refuse to call that one abandoned |
| [Bug 511](../bugs/511-a-liar-prolongs-a-put-off-close.md) | Holds, and the bug costs only bounded time |
| [Bug 521](../bugs/521-a-backdated-round.md) | **No proof.** It names a fix for orders. A signer that has seen no close could ask the others for theirs, or wait |
| [Bug 523](../bugs/523-an-existing-etcd-goes-back.md) | No client can keep etcd from going back, and the stop is safe. **No proof** that the records must be lost: keeping them on the nodes is turned down for its cost |
