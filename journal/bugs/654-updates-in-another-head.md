# Bug 654: with two models in one network, updates lie on the disk unencrypted

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. All three updates of one model were in the other model's checkpoint and earlier heads, byte for byte.

**The cause.** Each model took every tensor that it did not share for private, and saved it.

**The fix.** A head leaves out what another running loop shares. A note in it says so, and a restart takes those tensors from that model. See [the design](../one-state-for-a-base.md).

**The test.** `test_random_histories.py` searches the checkpoints' folder for each update.

**The cost.** Heads get smaller. A restart reads the other model's last update once.

**The attack.** A tester that wrote none of this, which was a model, found that a loop whose `run` ended with an exception still counted as running, so a later stage's training of its tensors was not saved. `run` now always ends that, and a Trainer's loop ends once one of another job joins. `test_a_later_stage_keeps_its_training_of_what_an_earlier_one_shared` has all three cases.

That tester also saw, by reading, that a first stage which is only loaded with `catch_up` counts as running. Until another loop has taken a turn, its tensors are therefore still saved, but encrypted. The test is `test_a_stage_that_is_only_loaded_can_be_trained_on`.
At first they were dropped once that model had a new receipt, and a second tester showed that another program's receipt did that too. That rule is gone.
