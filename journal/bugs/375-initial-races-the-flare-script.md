# Bug 375: In FLARE, `initial` races the script, and round 1 blends unrelated models

Status: fixed.

**Found by** an independent tester of the training connectors ("training 2").

**How it showed.** Sites with one seed got different initial weights. In another job an import of transformers failed.

**The cause.** The filter made the model at the first task, while the script's thread was using the same generator and importing the same modules.

**The fix.** The filter makes it at the event `ABOUT_TO_START_RUN`, which comes before the script starts.

**What it cost.** Nothing.

**The test** is `test_the_untrained_model_is_made_before_the_script_starts`.
