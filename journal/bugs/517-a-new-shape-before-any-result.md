# Bug 517: A new shape before the first result makes every bank refuse a common start

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** One bank had sent to round 1. After a reshape and an abandon, all banks began from one seed, and all refused round 2.

**The cause.** That bank trained on from its last update, and signed the hash of the old shape's tensors.

**The fix.** It signs its present start. If the new program's weights are unrelated to that update, it drops the update.

**The test** is `test_a_new_shape_before_any_result_keeps_the_start_common`.

**What it cost.** Nothing that was measured.
