# Bug 391: With differences, a Trainer cannot resume in round 1

Status: fixed.

**Found by** an independent tester of the training connectors ("training 10").

**How it showed.** Every start was refused, for lack of the initial weights or for a wrong digest.

**The cause.** The checkpoint had overwritten the only copy of them.

**The fix.** [One path for every restart](../one-restart-path.md). They are kept in the state folder until a round is loaded.

**What it cost.** 4 bytes a shared value on the disk, in the first round.

**The test** is `test_round_1_keeps_its_initial_weights`.
