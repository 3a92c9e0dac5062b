# Bug 288: Clipping moves a weight that was beyond the bound before training

Status: mended.

**How it showed.** With `clip=True` and whole weights, a training loop sent a pretrained weight of 792 as 8, although training had not changed it. Only a tensor that gets no gradient was refused.
It was first thought to be a fault of models of differences. Those clip only the move, and were right.

**The fix.** A loop clips a tensor only if its base was within the bound, give or take the error of an average, and before any step of FedAdam. Otherwise it refuses by name, and asks for a larger bound.
Sparing only unchanged values would not do, since weight decay changes them all a little. `Bank.submit` has no base to compare with, and clips what it is asked to.

**The test** is `test_clipping_moves_no_weight_that_was_beyond_the_bound_before_training`, for both kinds of model.
