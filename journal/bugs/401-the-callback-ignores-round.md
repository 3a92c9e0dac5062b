# Bug 401: The callback ignores `round=`, and overwrites the restored head

Status: fixed.

**Found by** an independent tester of the training connectors ("training 17").

**How it showed.** A head that the bank had restored itself was replaced by an older one.

**The cause.** The callback's own rule for a resume took the place of that of `SharedBase`.

**The fix.** With no checkpoint of the Trainer's, that of `SharedBase` applies.

**What it cost.** Nothing.

**The test** is `test_the_callback_keeps_a_head_that_the_program_has_restored`.
