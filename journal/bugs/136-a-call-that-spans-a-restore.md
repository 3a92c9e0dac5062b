# Bug 136: A bank's call that spans a restore can get `verification_failed`

Status: mended.

## How it showed

An independent check played 37 restores under load, with `record_and_check.py bin --nodes 3 --holders 4 --only restore`. Once, with seed 810007, a `submit` began 0.3 s before every node was killed.
It kept trying, reached the restored cluster, and failed with "the chain of manifests leads to round N, which the cluster denies". Round N was one that the restore had lost.
That breaks §R6: an honest cluster never causes `verification_failed`. Nothing was lost or wrong, and that bank's next calls worked.

## The cause

By reading: the bank had a manifest from the old cluster, and was following its links back. `followBack`, in `client/chain.go`, takes `abandoned` for a lie, without asking whether the round that it began from has been lost too.

The same cause did worse with no call under way. A bank that had fetched only rounds which the restore lost followed their links when it fetched the restored result, and failed in the same way each time.
That lasted until a round had published without it, since no manifest names a restore before then.

With those two mended, we ran the first case again, with its seed. In 16 restores it had no `verification_failed`, and one other violation of §R6: a `submit` with key holders answered `abandoned` for the round before its own, whose manifest it had asked for.

## The fix

If a link is denied, the bank asks again for the round that names it. If that is denied too, the cluster has gone back, and the call fails as `unavailable`. A cluster that shows a round and denies its link still gets `verification_failed`.
A `submit` also fails as `unavailable` if the round that its own follows is denied.

If the round that has gone is one that the bank had fetched, it reads the operators' orders from two nodes, and passes over the rounds that an order to resume declares lost.

## The tests

`TestACallThatSpansARestoreDoesNotAccuseTheCluster`, `TestASubmitThatSpansARestoreIsNotRefusedForAnotherRound` and `TestABankThatHasSeenOnlyLostRoundsGetsTheRestoredOne`, in `client`, all failed before.
They run on nodes in memory, and the first two only play a restore's answers. With all three mends, the first case had no violation in 21 restores. That shows little, since the bug was rare.

## What it cost

A few more calls when a link is denied. A liar that denies both rounds gets `unavailable` and no complaint, as it could already by saying nothing.

## The attack

An independent check ran one more way to the third fault. After a restore, a node says that the open round follows one that was lost, and shows that round's true manifest.
The bank knew it to be lost, and `submit` answered `abandoned`, although its own round was open. It now answers `unavailable` (`TestASubmitIsNotRefusedAsAbandonedForALostRoundBeforeItsOwn`, which failed before).
A second check read that further mend, ran its test again, and found no fault. It only turns one refusal into another, and the label is not made in either case.

By reading, it found no way to a wrong answer. A bank passes over a round that it has fetched only on an operator's signed order, and still holds the result to its other rounds. It did not run the first case again.
