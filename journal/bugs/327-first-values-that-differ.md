# Bug 327: A new shape whose first values differ between banks ends the model for good

Status: fixed.

An independent tester of models of differences found it (differences 5). The round published, nobody could fetch it, and no later round took an update.

**Cause.** Every later round rested on one that had no base.

**Fix.** Such a round [has no result](../handed-bases.md), and the banks go on from one file that they all give to `base`. The error says so.

**Tests.** `TestBanksWhoseNewTensorsDifferedGoOnFromOneFile` and `test_a_model_outlives_first_values_that_differ`.

**Cost.** That round's average and any outer momentum are lost. People must agree on the file, and send one round without their training loops.
