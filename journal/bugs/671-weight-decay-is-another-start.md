# Bug 671: weight decay is taken for another start

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. A loop that had the pinned weights was refused after 1,000 steps of Adam with decay.

**The cause.** Decay erases the signs of most weights, while a few large ones keep the mean size. The guess from signs was applied even to a loop that had hashed its start.

**The fix.** Such a loop is trusted. For files, a tensor whose median has shrunk below half is not judged, unless all tensors have shrunk alike.

**The test.** `test_a_pin_outlives_an_added_layer_and_a_loop_that_has_it_is_trusted` and `TestAnotherDrawIsToldFromTraining`.

**The cost.** With heavy decay, another seed is missed more often. See [the design](../one-state-for-a-base.md).
