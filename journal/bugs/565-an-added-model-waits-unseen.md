# Bug 565: The first model's status hides that an added model lacks witnesses

Status: fixed.

An independent tester of the fixes shrank five nodes to three by two revocations, while one of the three was dead. The first model went on. An added model, whose round had been open throughout, gave no receipt.

That wait is [one that safety needs](../departures.md#the-wait-that-stays): a round counts the nodes that have left while it was open. `status --model` named the dead node, and revoking it ended the wait. But the plain status said that the round only needed more receipts.

**The cause.** It summed up added models without its survey of the nodes.

**The fix.** It now uses the survey to name the witnesses that they lack. The test is the script `an-added-model-waits-for-a-witness`. The fix has not been attacked.

The dry run of `revoke` still foresees such a wait only while the ledger lists five nodes.
