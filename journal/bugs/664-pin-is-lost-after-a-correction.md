# Bug 664: a correction before round 1 turns a pinned start into no check

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. After a reshape that added a layer, the loop with the right weights was refused, and then one with other weights was averaged.

**The cause.** The client had two rules for whether the pin still held, and told Python the other one.

**The fix.** There is one: a pin holds until a shape drops one of its tensors, and `model reshape` says when one does. The digest covers the first shape's tensors, and a loop signs its start for the rest. See [the design](../one-state-for-a-base.md).

**The test.** `test_a_pin_outlives_an_added_layer_and_a_loop_that_has_it_is_trusted`.

**The cost.** None.
