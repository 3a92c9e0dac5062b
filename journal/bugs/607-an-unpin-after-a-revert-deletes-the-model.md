# Bug 607: Freeing the pin of the base deletes a model of differences

Status: fixed.

An independent tester of the operator's tools found it in 0.1.0, in plain use.

**The steps.** Pin round 2, let eight rounds pass, revert to round 2, and give `round pin --undo` before the next round. Within seconds every bank got `expired` for its base, and `backup` failed.
A restore did the same by itself, since it repeated the revert and the unpin with no round between them.

**The cause.** A keeper deleted an older snapshot once the round that had pinned it had expired and no pin named it. The snapshot of round 2's result was pinned by round 3. Nothing asked whether the base needed it.

**The fix.** A snapshot is deleted only if [one rule](../what-must-be-kept.md) does not name it. That keeps any from which a round in the ledger starts, and the base is always in the ledger.

**The test.** `TestEveryRetainedRoundCanBeRebuilt` plays pins, reverts and unpins in random order. `TestTheBaseOutlivesItsPin` has these steps.

**The cost.** See the rule's page.

**The attack.** An independent tester played random reverts, pins, drains, emptied disks, new keys, new shapes and restores on real nodes, in five runs. A new bank got every round after each step. Its finds are under [589](589-an-older-snapshot-stays-at-two-copies.md) and [610](610-a-retained-round-of-differences-cannot-be-fetched.md).
