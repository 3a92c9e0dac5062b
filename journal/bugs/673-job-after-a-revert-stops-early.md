# Bug 673: a Trainer's job after a revert stops early

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. A job of six rounds trained for one.

**The cause.** It counted from the number of its base, and not from the round before the next.

**The fix.** It counts from the last round that a revert has discarded, if that is later. See [the design](../one-state-for-a-base.md).

**The test.** `test_a_trainers_job_after_a_revert_has_all_its_rounds`.

**The cost.** One more call for the status, when a job begins.
