# Bug 331: one operator can turn the outer optimizer off

Status: fixed.

An independent tester of the model of differences found it (differences 13). After a reshape that listed every tensor as a buffer, the rate was 1, and not the agreed 0.1.

**Cause.** A bank's consent covered the plan's limits, and not which tensors are buffers.

**Fix.** With an outer optimizer, `submit` gets `terms` if any shape has changed a tensor's role, until the bank accepts that change. Taking the tensor away for a while does not hide it.

**Test.** `test_one_operator_cannot_turn_the_outer_optimizer_off` and `TestARoleChangesOnlyWithConsent`.

**Cost.** One command at each bank for such a shape. A tensor's first role needs none.
