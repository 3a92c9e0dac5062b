# Bug 716: after a shape that resizes a tensor, a late bank declines every round

Status: fixed.

A tester that attacked the fixes of the training loops, which was a model, found it. It is in 0.1.0. An embedding grew from 100 to 120 rows. A bank that missed the first round with it found each later one wildly far.

**The cause.** Every large tensor has a sample of the same length, so the old tensor was compared with a new draw.

**The fix.** A sample is kept under its tensor's name and shape. It costs nothing.

**The test** is `test_a_resized_tensor_is_not_compared_with_the_old_one`.
