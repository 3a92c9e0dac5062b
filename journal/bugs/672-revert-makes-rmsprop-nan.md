# Bug 672: a revert makes centered RMSprop give NaN

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. All 577 weights became NaN.

**The cause.** A list of names said which parts of an optimizer's state to zero, and it lacked `grad_avg`.

**The fix.** The whole state is put back to that of a new optimizer, also in one that has only loaded a checkpoint. See [the design](../one-state-for-a-base.md).

**The test.** `test_an_optimizer_steps_as_a_new_one_does`, for thirteen optimizers.

**The cost.** A revert searches the process for optimizers.

**The attack.** A tester that wrote none of this, which was a model, found three faults of the fix. It took SAM's rates for counters and reset them, missed optimizers after `gc.freeze()`, and deleted what Muon's constructor notes of each weight. Now only the numbers that a step was seen to change are reset. If no new optimizer can be made for comparison, what the state had before the first step is zeroed, and flags stay.
Rereading also showed that a Trainer's checkpoint of a discarded round kept its momentum, if another program had already followed the revert. `test_a_trainers_checkpoint_of_a_discarded_round_leaves_no_momentum` has that.
