# Bug 672: a revert makes centered RMSprop give NaN

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. All 577 weights became NaN.

**The cause.** A list of names said which parts of an optimizer's state to zero, and it lacked `grad_avg`.

**The fix.** The whole state is put back to that of a new optimizer, also in one that has only loaded a checkpoint. See [the design](../one-state-for-a-base.md).

**The test.** `test_an_optimizer_steps_as_a_new_one_does`, for twelve optimizers.

**The cost.** A revert searches the process for optimizers.
