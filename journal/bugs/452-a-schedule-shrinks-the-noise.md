# Bug 452: A schedule of the clipping norm shrinks the noise

Status: fixed.

**Found by** an independent tester who attacked the fixes of the training loops ("attack1 3").

**How it showed.** With ghost or per-layer clipping and Opacus's `ExponentialGradClip`, the budget charged 1.46 for an epsilon of 13.

**The cause.** The noise follows `optimizer.max_grad_norm`, and those modes clip by another number.

**The fix.** Each step compares the two, and is refused if the noise is for a smaller norm.

**What it cost.** In ghost mode, each call of `batches` searches the process's objects for the loss.

**The test** is `test_noise_for_a_smaller_norm_than_rows_are_clipped_to_is_refused`.
