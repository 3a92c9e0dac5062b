# Bug 665: a revert does not take back a private layer that was frozen then

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. The layer stayed 0.15 from its values in the named round.

**The cause.** The earlier head had only its hash.

**The fix.** It is loaded from the `.frozen` file. If that lacks it, the earlier head becomes the checkpoint, and the loop raises `CheckpointError`, so that a restart makes the layer again. See [the design](../one-state-for-a-base.md).

**The test.** `test_random_histories.py`, and `test_a_large_layer_that_was_frozen_comes_back_with_a_restart`.

**The cost.** Beyond 32 MiB of frozen values, such a revert costs a restart.
