# Bug 489: An outage fails the first task that uses an added model

Status: fixed.

**Found by** a second independent tester of the clients (`flower_outage_ends_the_run`).

**How it showed.** With `statistics=`, an outage of 100 s at the start ended a Flower run, though `wait` was an hour.

**The cause.** A bank asks the cluster when it first opens an added model, and that call had only its own minute.

**The fix.** Flower and FLARE open each model with the patience of `wait`.

**The test** is `test_the_first_use_of_an_added_model_waits_out_an_outage`.

**What it cost.** Nothing.
