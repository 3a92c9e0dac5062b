# Bug 285: Slow sums leave an update on two disks for over 10 s

Status: fixed.

The three mends below were not enough. Since [bug 307](307-a-receipt-before-the-third-disk.md), a bank [waits for the third disk itself](../three-disks.md), and the forecast is gone.

## The cause

Only a partial sum took an update to its third disk. With a large model or slow disks, that took longer than promise 11 allows.
For the same reason, rot on two disks could take a large result that had just published: the memory of [bug 217](217-rot-just-as-a-round-publishes.md) holds only 128 MiB.

## The first mends

In such rounds [each piece goes to all three replicas](../large-rounds.md).

A small model's sum was late too when many slow uploads ended together, since all their pieces had to be read back first. Third copies would cost every such round half as much again.
So a receipt waits instead while the fold is over 2 s behind, which cannot delay the publication by much: that needs the same fold.

Where a checkpoint is still likely to be late, the receipt counts at once, but [its bank waits](../held-receipts.md) until the third disk is near.

## The tests

`TestAnUpdateSurvivesTwoDisksAfterTenSecondsThoughSumsAreSlow`, in each of its three cases, `TestManySlowUploadsThatEndTogetherEachReachThreeDisksInTime` and `TestALargeResultOutlivesRotOnBothDisksBeforeTheThirdHasIt` fail without the fix.

So do the four whose names begin with `TestSlackHolds`: saturation, a link or disk that has just slowed, two disks that slow after the receipt, and slow uploads that end at the deadline.

## What they left

The bank's wait rests on a forecast. An update can still be on two disks for over 10 s after its bank has the receipt:

1. If its checkpoint takes over twice the forecast, and the early checkpoint does not make up for that. Two runs can be the same up to a receipt, and the third disk stall in only one. Only three copies before every receipt would be right in both.
   A stalled disk is not a healthy cluster, but a sudden load is inside the fault model.
2. If sums are over a minute late, since banks then stop waiting. `sealedsum_on_two_disks_seconds` shows that.
3. In a large round, if a third copy was passed over for being late, and the standby is slow to fetch it. No bank waits there. This is from reading the code, and has no test.
