# Bug 719: `NoWorse` declines the honest first round of a shape that adds a layer

Status: fixed.

A tester that attacked the fixes of the training loops, which was a model, found it. It is in 0.1.0. A layer that started at random raised the loss to 0.95, and one round brought that to 0.20. The bank declined, since the old network had 0.147.

**The cause.** The scores of the last base were kept across a new shape.

**The fix.** Scores name the shape that they were taken in. After a new one, the base is scored again with the added tensors. That costs one call of `accept`.

**The test** is `test_a_new_shape_is_scored_as_it_starts`.
