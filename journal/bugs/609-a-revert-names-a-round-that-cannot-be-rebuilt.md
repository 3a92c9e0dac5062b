# Bug 609: A revert is carried out to a round that cannot be rebuilt

Status: fixed.

An independent tester of the operator's tools found it in 0.1.0.

**The steps.** In a model of differences, `round revert --to 5` asks its question on a terminal. A round publishes meanwhile, so round 4 and its snapshot expire. The command then succeeded, and no bank could get round 5.

**The cause.** Only the command checked for a snapshot, and before it asked. The node checks only that the round has a record.

**The fix.** That check of the node's is now enough. By [one rule](../what-must-be-kept.md), a round expires only when no other round in the ledger is rebuilt from it, and a revert and an expiry both rewrite the ledger's head.
The tester had proposed to name the snapshot in the order. That would have changed a signed format, and only turned the loss into a refusal.

The same tester once saw `fetch --base` give `expired` 38 times after a revert, under load and with disks emptied, and once saw a base that only a dead node could give. Neither run was kept, so neither was traced.
This bug and [608](608-drains-after-a-revert-delete-the-model.md) each give the first. The second follows from keepers that let snapshots go at different times, which they no longer decide alone.

**The test.** `TestEveryRetainedRoundCanBeRebuilt` reverts to any round that has a record, also straight after quick rounds and with two keepers stopped.

**The cost.** See the rule's page.

**The attack.** An independent tester played random reverts, pins, drains, emptied disks, new keys, new shapes and restores on real nodes, in five runs. A new bank got every round after each step. Its finds are under [589](589-an-older-snapshot-stays-at-two-copies.md) and [610](610-a-retained-round-of-differences-cannot-be-fetched.md).
