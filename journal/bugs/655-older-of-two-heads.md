# Bug 655: two callbacks restore the older of two heads

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. After a kill at step 19, the private layer had 10 steps, though 18 were saved.

**The cause.** Each model loaded its own copy of the same private layers, and the last callback won.

**The fix.** The saves of one network are numbered. Each loop reads the other models' checkpoints too, and takes the newest values. See [the design](../one-state-for-a-base.md).

**The test.** `test_two_callbacks_go_on_with_the_last_head`, and `test_random_histories.py`.

**The cost.** One more file is read at a start, for each other model.

**The attack.** A tester that wrote none of this, which was a model, found that two loops which run in turn still had two heads, since the first never hears of the second. A start now reads the notes of all checkpoints in the folder, and a loop that has been dropped still counts. Stages that share the same tensors keep a head each. The test is `test_models_that_are_trained_in_turn_have_one_head`.

A second tester found that this also linked a model which had only been loaded, for a warm start, and so gave it another's head. Only a loop that has exchanged is linked now. The test is `test_a_warm_start_gives_no_model_anothers_head`.
