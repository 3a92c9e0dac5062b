# Bug 704: Two jobs that share a bank both fail

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** The shared bank called one job first, and members of the other got `MixedQuestions`.

**The cause.** The first ready bank's list of members was taken, although one of those had come for another job.

**The fix.** A job whose members have all come for it goes first. One that lacks a member waits, unless it can never start, as when banks call two jobs in opposite orders.

**The test.** `test_jobs_that_share_a_bank_take_turns` and `test_banks_that_call_two_jobs_in_opposite_orders_are_told`.

**The cost.** None.

**The attack.** A closer test showed that a bank could get `Forbidden` because one member of a job that cannot start had come for its job. That went with the fix of 718.
