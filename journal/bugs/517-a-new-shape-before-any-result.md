# Bug 517: A new shape before the first result makes every bank refuse a common start

Status: fixed. The last part came with [a later change](../member-and-its-model.md#corrected-weights-in-the-same-object), which keeps a hash for each tensor.

**Found by** an independent tester of the training connectors.

**How it showed.** One bank had sent to round 1. After a reshape and an abandon, all banks began from one seed, and all refused round 2.

**The cause.** That bank trained on from its last update, and signed the hash of the old shape's tensors.

**The fix.** It signs its present start. It keeps the update only if the hash shows that this start has all the old initial weights.

**The test** is `test_a_new_shape_before_any_result_keeps_the_start_common`.

**What it cost.** Nothing that was measured.

**The attack** found that a first fix, which judged that by the values, blended a small layer of another start in silence. A new shape that removes or resizes a tensor now costs the bank its unpublished training.
Two sums can then have nearly the same updates. A hash for each tensor would keep it, and was not tried. `test_a_new_shape_that_shares_less_keeps_the_update_that_was_sent` is expected to fail.
