# Bug 56: With one of three nodes down, the disks fill and the rounds stop

Status: mended.

## How it showed

On disks of the planned size, banks got no receipts in the second round.

## The cause

Pieces were deleted only at retirement, which needs three replicas.

## The fix

While a replica of a published round is down, a node deletes that round's pieces once two nodes have vouched for it, and its own disk has an agreed sum of all the receipts for each of its shards.
`plan` also allows for the sums that then stay until the round expires, which matters with few banks.

The simulation's rule had to change. It forbade deleting a receipted piece before retirement. It now also allows that if the round has published, and the same disk keeps, durably, a right partial sum
that includes the piece and that two nodes have signed. That is the rule which it already had for earlier partial sums, and that sum in turn may not go before retirement. So no deletion lowers the
number of disks from which an update can be had. As for sums, rot that the node could not yet know of is excused. The planted bug "pieces go without their sum" shows that the rule still objects.

## The tests

`TestRoundsGoOnWithOneOfThreeNodesDownOnDisksOfThePlannedSize` runs 15 rounds with a retention of 12, on disks in memory. `TestPiecesOfPublishedRoundsDoNotPileUpWhileOneOfThreeNodesIsDown` has real processes.
`TestRoundsOutlastTheRetentionOnRealDisksOfThePlannedSizeWithANodeDead` plays 16 rounds with real processes, each with its store on a small tmpfs. That has what `plan` gives, with 2 MB in place of
the 1.5 GB that it adds for the ledger, the reserve and small files. With only the reserve of 1 MB, round 13 found no room: the rest of the plan counts ciphertext exactly, and no manifests, signatures or ends of blocks.
Without the fix, that test stops in round 5. With it, the test failed now and then on an overloaded machine, which was [bug 110](110-planned-disks-fill-in-slow-rounds.md).

## The cost

If such a round then loses a shard's result and its partial sum on both disks, it needs the banks' ciphertext, where the pieces might have served.

## The attack

An independent check ran real nodes on file systems of 37 MB (tmpfs), with one of three dead, a retention of 3 and 7 MB of pieces in each round. All 20 rounds published, and 5 MB were in use at the end.
That was run once. [It also checked the simulation's new rule](../checked-tests/storage.md), and found nothing.
