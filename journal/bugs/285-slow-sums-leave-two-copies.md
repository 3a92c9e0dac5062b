# Bug 285: Slow sums leave an update on two disks for over 10 s

Status: partly mended.

## The cause

Only a partial sum took an update to its third disk. With a large model or slow disks, that took longer than promise 11 allows.
For the same reason, rot on two disks could take a large result that had just published: the memory of [bug 217](217-rot-just-as-a-round-publishes.md) holds only 128 MiB.

## The fix

In such rounds [each piece goes to all three replicas](../large-rounds.md).

A small model's sum was late too when many slow uploads ended together, since all their pieces had to be read back first. Third copies would cost every such round half as much again.
So a receipt waits instead while the fold is over 2 s behind, which cannot delay the publication by much: that needs the same fold.

## The tests

`TestAnUpdateSurvivesTwoDisksAfterTenSecondsThoughSumsAreSlow`, in each of its three cases, `TestManySlowUploadsThatEndTogetherEachReachThreeDisksInTime` and `TestALargeResultOutlivesRotOnBothDisksBeforeTheThirdHasIt` fail without the fix.

## What is left

With under 120 MiB of sums on a node, a link or a disk that suddenly slows makes one checkpoint late before the nodes adapt, and a busy round whose checkpoints take over about 6 s stays late.
And no receipt waits near or after the deadline, since that could leave its bank out.
