# Bug 47: With key holders, two nodes and a bank read an update

Status: partly mended.

## How it showed

Two nodes showed every bank but one an average from which nothing could be learnt. The next sum was then that one bank's step.

## The cause

Nothing that a bank signed said which result it had trained from.

## The fix

A bank checks the manifest before the round against its own chain, and signs its hash into the header of its shares. Holders pledge for no set that names two hashes.
The bank refuses, as `stale`, an update whose base is older than that manifest, whatever its lag. A program that names no base is not protected.

## The tests

`TestWithHoldersBanksThatWereShownDifferentAveragesShareNoSum` and `TestHoldersOpenNoSetOfBanksWithDifferentHistories` in `lab/liar`; `TestWithHoldersAnUpdateFromAnOlderResultIsRefusedWhateverItsLag`.
`TestKeyHoldersHideAStepWhateverModelAllBanksTrainFrom` shows what is left, and is expected to fail.

## What it cost

Two more calls for each upload, and a new field in the header. With key holders `max_lag` has no effect, and the refusal says so.

## What is left, and why

Nodes can show *every* bank the same bad base, made so that only one bank's rows move it. The next sum is true, and is that bank's step.

A proof that the result is the true sum would stop the nodes from forging it. But it would not help. The attack needs a bank to read the sum, and that bank can
make the bad base the true average, with one upload of legal size. The test does just that, with honest nodes and holders. Nobody sees a single update, so nobody can
tell that upload from an honest one, and promise 6 requires the exact average. Whether a model lets only one bank learn depends on the banks' private rows, which the
system never sees. What is left are measures at the bank: to evaluate each base, and to add noise, which as a default would give up promise 6.
A tight norm limit or a small largest portion makes the shift smaller, and does not rule it out.

## After a restore

Banks that had fetched a lost round all signed the backup's last result, so two nodes that had shown them different averages of that round went unnoticed. A bank now also signs the number and the hash of the newest lost result that
it has, and holders unmask no set with two hashes for one round. `TestARestoreDoesNotHideThatBanksWereShownDifferentAverages` fails without that. It costs one more field in the header.
Those banks stop every round until an operator suspends them for one, and the status names them.

That left one way. The nodes show the other banks a dead average, and the victim nothing, so that it is a round behind when the cluster is restored. A victim that is a round ahead was as exposed.
Holders see the same in an honest restore that comes while banks are fetching, so they now refuse both:

- A bank that names its base signs the lost result that it **trained from**, and says so with `from_base`. Holders unmask no set in which two such banks differ.
- Python's loops name the round that their last update came from, when they train on from it. They used to name the backup's.

`TestARestoreDoesNotExposeABankThatWasARoundBehind` fails without the first. `test_after_a_restore_no_sum_mixes_banks_that_trained_from_different_rounds` fails without the second, and follows the guide to the next result.
As before, a federation whose programs name no base is not protected. An earlier form of this rule held those programs to it too, and stopped `holders-restore.txtar` for good.

**It costs availability.** After an honest restore, banks may have got to different rounds. The first round then stays closed until an operator suspends the odd ones, which the status names, and abandons it.
If no side is a quorum, the banks must agree on one model by hand, and all send that with no step. [The guide](../../docs/administration.md#restore) has both, and `python/tests/test_holders.py` follows each. The header has one more field.

## The attack

By reading. The argument holds: its test has honest nodes, honest holders and a legal upload, so no check on nodes or holders can stop it.
A forged restore does not get round the mend, since the bank checks the orders' signatures. A true one did, which is [partly mended](#after-a-restore). A second check read that mend. It holds for banks that fetched the same lost round last, and for no others: a victim that is a round ahead is as exposed as one that is behind.
That check found no small fix, and built none. Its idea: in the first round after a restore every bank sends back its base with no step, so that all then have one result. That would have to be done in each training loop.

A third check attacked the rule that all must have trained from one lost result.

- **By running:** four `SharedBase.run` loops ran through a restore, one of them a round behind. Once every node had asked the holders, each of 30 calls for the status named that bank.
  After the guide's steps all four went on with no restart. A bank's own status says only that the holders cannot take part.
- **Found by running, and mended in the guide:** the steps for when no side is a quorum could expose a bank. One loop had sent its update to the round in which the others sent the agreed model, and another bank read that update from the sum.
  By reading, a lying node can collect such an update before the loop is stopped. Each bank must now first look whether it has signed anything for that round.
  `test_after_a_restore_banks_of_which_no_side_is_a_quorum_agree_on_one_model` follows the new steps. Nothing enforces them, since those uploads name no base. They have not been attacked yet.
- **Found:** one bank could stop rounds with no restore, which is [bug 139](139-a-bank-names-a-lost-result.md). That file also says why the wait cannot end by itself with a small change.
- **By reading:** a node cannot have an honest bank name a lost result without an operator's order to resume.

With key holders, a loop that was left out advised raising `max_lag`, which could not help. Its warning and the refusal now say that no lag is allowed.

[The eighth attack](../eighth-attack.md) got round the first mend, by running it. The bank let an old base pass if its header's `masked` covered the round that nodes called the previous one, and left the rest to the holders.
But nodes can make that round up, and no holder has pledged in it. With a lag, or after an abandoned round, a holder then pledged for one update from round 1 and three from round 2.
The bank now refuses any previous round that is later than its base. `TestAMadeUpRoundDoesNotHideThatBanksTrainedFromDifferentResults` in `client` failed before.
Another check read that mend, and found no fault. A previous round before the base is refused if the bank has fetched a later one that no restore has lost. A duplicate still gets its receipt first.

That mend failed `TestUpdateFromAnOldBaseEntersNoSum` every time. The update was rightly refused as `stale`, but now by the bank, in other words than the node's. The bank now gives the same reason as a node,
and the test is unchanged. With key holders it therefore no longer reaches the node's own refusal. The holders' refusal has its test in `internal/bank/holder`.

## A real update among the agreed models

Holders compared the lost results only of banks that named their base. So one loop's update could join the round in which all others sent the agreed model, and name none.
Now, if any bank of a set names its base, all must have the same lost result. Where no side is a quorum, no set with a loop's update is then unmasked.
`TestNoTrainedUpdateJoinsBanksWithDifferentHistories` tests the rule. It costs a wait in a federation where only some banks name their base, with the same remedy as for the others.
A bank that sends a real update with `--no-base` is still not protected, since holders cannot tell it from the agreed model.

## Agreed models that differ

A bank that has trained, and sends weights with no base to the first round after a restore, now names a keyed hash of them as its lost result. The holders already unmask no set in which two such differ, so no format changes.
`TestNoUpdateThatNamesNoBaseJoinsAnAgreedModel` shows that for whole weights and for differences. Banks that have never named a base send measurements, which must differ, and so are left alone.
So a bank of whole weights that has lost its state folder, and then makes that slip, is still not protected. The cost is that the agreed files must have exactly the same values.
