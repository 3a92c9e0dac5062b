# Bug 543: Removing the model of the scores ends the training

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** After `model remove` during a round, `run` raised `BadRequest` at every bank.

**The cause.** `Scoring` took every such error for a mistake in the program.

**The fix.** It raises one only if the cluster still answers for the model.

**The test** is `test_training_goes_on_if_the_model_of_the_scores_is_removed`.

**What it cost.** Nothing that was measured.
