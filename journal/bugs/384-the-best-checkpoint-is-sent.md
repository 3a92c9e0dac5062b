# Bug 384: With `load_best_model_at_end`, an old checkpoint goes to the last round

Status: fixed.

**Found by** an independent tester of the training connectors ("training 21").

**How it showed.** A Trainer that logs its loss under another name sent the weights of step 4 to the round of step 16.

**The cause.** Without a log that had the key `loss`, the last exchange waited for `on_train_end`, which follows the loading of the best model.

**The fix.** Any log starts a due exchange, and so does the end of an epoch. `on_train_end` never does.

**What it cost.** Nothing.

**The test** is `test_the_last_round_gets_the_last_step_and_not_the_best_checkpoint`.
