# Bug 669: a resume in the first round of a new shape leaves that round with no result

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. Both Trainers ended with `BadUpdate`, since the banks "did not start from the same weights".

**The cause.** The half-trained values of the added tensor were given to the client as its start.

**The fix.** They come from the file `.added`, which is written before training begins. See [the design](../one-state-for-a-base.md).

**The test.** `test_a_trainer_resumes_in_the_first_round_of_a_new_shape`.

**The cost.** None beyond that file.
