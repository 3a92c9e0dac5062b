# Bug 400: A checkpoint that was saved on SIGTERM is thrown away

Status: fixed.

**Found by** an independent tester of the training connectors ("training 14").

**How it showed.** Seven of a round's ten steps were lost.

**The cause.** The hashes were written only in `on_save`, which that kind of save does not call.

**The fix.** They are also written when such a Trainer is told to stop, and before each planned save. A checkpoint from between a round's last step and its exchange is sent as soon as it is resumed. `ExportableState` was rejected: only one rank is asked for it, and the Trainer may rebuild the callback from it.

**What it cost.** Nothing more.

**The test** is `test_a_checkpoint_that_was_saved_on_a_signal_is_used`.
