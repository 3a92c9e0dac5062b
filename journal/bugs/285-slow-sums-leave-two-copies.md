# Bug 285: Slow sums leave an update on two disks for over 10 s

Status: mended, but for a smaller model's first slow checkpoint.

## The cause

Only a partial sum took an update to its third disk. With a large model or slow disks, that took longer than promise 11 allows.
For the same reason, rot on two disks could take a large result that had just published: the memory of [bug 217](217-rot-just-as-a-round-publishes.md) holds only 128 MiB.

## The fix

In such rounds [each piece goes to all three replicas](../large-rounds.md).

## The tests

`TestAnUpdateSurvivesTwoDisksAfterTenSecondsThoughSumsAreSlow`, in each of its three cases, and `TestALargeResultOutlivesRotOnBothDisksBeforeTheThirdHasIt` fail without the fix.

## What is left

With under 120 MiB of sums on a node, third copies begin only once something has been measured to be slow. A link that narrows, or many slow uploads that end together,
can make one checkpoint late before that.
