# Bug 372: A Trainer's resume resets private layers with no error

Status: fixed.

**Found by** an independent tester of the training connectors ("training 3").

**How it showed.** A layer that had been trained and then frozen came back untrained. A frozen layer that was random at each start went unnoticed.

**The cause.** Only tensors with gradients were hashed at a save, and a match skipped every check of the head.

**The fix.** [One path for every restart](../one-restart-path.md). Each tensor that the program could not make again is hashed, and the frozen ones are checked as at any restart, with `round=` too.

**What it cost.** Each save hashes those tensors twice.

**The tests** are `test_a_resume_notices_another_frozen_layer` and `test_a_resume_keeps_a_layer_that_was_trained_and_then_frozen`.
