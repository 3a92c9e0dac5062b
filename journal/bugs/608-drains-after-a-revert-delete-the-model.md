# Bug 608: Drains or new disks after a revert delete a model of differences

Status: fixed.

An independent tester of the operator's tools found it in 0.1.0, in plain use.

**The steps.** Revert to a retained round that is not pinned. Before the next round, drain the three keepers in turn, or empty their disks in turn, each time after the status has called that safe. No bank then got its base.

**The cause.** It is that of [589](589-an-older-snapshot-stays-at-two-copies.md). From a revert until the next round, an older snapshot is the model itself.

**The fix and its cost** are those of 589. A node that is no longer a keeper deletes its snapshots only when all three keepers say that they have a sound copy of each that is needed.

**The test.** `TestEveryRetainedRoundCanBeRebuilt` drains and empties keepers at random, and after each step a new bank fetches every round.

**The attack.** An independent tester played random reverts, pins, drains, emptied disks, new keys, new shapes and restores on real nodes, in five runs. A new bank got every round after each step. Its finds are under [589](589-an-older-snapshot-stays-at-two-copies.md) and [610](610-a-retained-round-of-differences-cannot-be-fetched.md).
