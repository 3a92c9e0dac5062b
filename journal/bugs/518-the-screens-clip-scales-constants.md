# Bug 518: With the screen, `clip=True` shrinks constants and frozen layers

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** One bank's trained layer passed the norm limit once. A constant buffer and a frozen layer were then 0.845 times their values at every bank, for good.

**The cause.** The loop left that clipping to the client, which scales the whole update.

**The fix.** The loop fits the update to its round's limit itself, and scales only the tensors that training has moved. If the base is beyond the limit, it scales all the trained tensors. If the others alone are beyond it, it refuses.

**The test** is `test_clipping_to_the_norm_limit_scales_only_what_training_has_moved`.

**What it cost.** With `clip=True`, two more calls to the cluster in each round.

**The attack** found that a first fix, which scaled only the moved values, halved the few trained rows of an embedding for an update that was 0.6% over the limit.
