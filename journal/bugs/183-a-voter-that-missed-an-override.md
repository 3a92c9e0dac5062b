# Bug 183: A voter that missed an override publishes a round again

Status: open.

## How it showed

An independent check of the fix of [bug 177](177-the-second-of-two-voters.md) found it on real processes. An override had left two voters, a and b, of which b got its vote last.

1. b loses its disk. Both are given the override with `--disks-are-current`. b acts, with a's log, and a is killed at that moment.
2. A node c is added. b and c publish round 101, and a bank fetches it.
3. b and c are lost, and a starts again. Its `/readyz` offers `--disks-are-current`. Its disk was never put back, so the operator gives that.
4. Round 101 opens again, and publishes with other banks. The bank that had fetched it gets `verification_failed` and a proof of the two results.

It also showed when a had been named as gone in b's override, and turned up later.

## The cause

Recovery takes voters that are too few to commit to have committed nothing. But one of them may have carried out an override, and a voter that missed it has no note of that on its disk.

For two voters that were left by a removal, this is older than the fix of bug 177: the round publishes twice without that fix too. For two that were left by an override, steps 1 and 3 need `--first-round`, now that that fix is undone.

## The fix

None has been tried, for lack of time. A voter could note on its disk that it has handed its log to a node that is to override, and need `--first-round` until it has joined that ledger.
That would not help a voter that was named as gone. Only the operator can know of that override, and the runbook now says so.

The fix of bug 177 was undone, which closes this for a pair that a promotion has made. It is open for a pair that a removal has left, and for three voters. More voters were not tried.

## The tests

`TestAVoterThatMissedAnOverrideDoesNotGoOnFromBeforeIt` shows recovery's decisions for a pair that a removal has left, and `TestTwoOfThreeVotersThatMissedAnOverrideDoNotGoOnFromBeforeIt` for three voters. Both are expected to fail.
`TestNorDoesOneOfTwoVotersThatAPromotionHasMade` has the other pair, and passes.

## The attack

A second independent check reran the cases on real processes, with the fix of bug 177 undone. In all three with a pair that a promotion had made, the nodes waited and asked for `--first-round`.
With a pair that a removal had left, the round still published twice.

It found that **the bug is not confined to pairs**. In a new cluster of three, a round published twice in two runs of two:

1. a and b are given an override with `--gone c` and `--disks-are-current`. a acts, and b is killed at that moment.
2. a and a new node publish round 3, and both are lost.
3. b starts again, and c turns up. They are given an override with `--disks-are-current`, and round 3 publishes with other banks. The bank that had fetched it gets `verification_failed`.

In another run a overrode alone, with `--first-round`, and b and c turned up after it was lost. They too went on from before that override, and published a round that it had given up.
