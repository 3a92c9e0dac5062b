# Bug 331: one operator can turn the outer optimizer off

Status: open.

An independent tester of the model of differences found it (differences 13). After a reshape that listed every tensor as a buffer, the rate was 1, and not the agreed 0.1.

**Cause.** A bank's consent covers the plan's limits, and not which tensors are buffers.

**Test.** `test_one_operator_cannot_turn_the_outer_optimizer_off` is expected to fail.
