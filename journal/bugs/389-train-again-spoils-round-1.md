# Bug 389: Ctrl-C and `train()` again at one bank in round 1 stops every bank

Status: fixed.

**Found by** an independent tester of the training connectors ("training 7").

**How it showed.** All three banks were told that they had not started from the same weights.

**The cause.** The second `train()` signed the half-trained model as its start.

**The fix.** [One path for every restart](../one-restart-path.md). A model that this process has trained starts again from the recorded initial weights.

**What it cost.** The shared tensors lose the steps before the interrupt, as at any restart.

**The test** is `test_round_1_keeps_its_initial_weights`.

**The attack** found that the fix had caused bugs [445](445-a-new-head-passes-for-the-trained-one.md) and [447](447-a-false-start-is-kept.md).
