# Bug 707: A bank that calls after the job has ended waits for an hour

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** The guide promised `Forbidden`.

**The cause.** Only members at a roll call could refuse it.

**The fix.** It reads the sign in the job's last round (705). Once the model has run another job, the name starts a new one, and the guide says so.

**The test.** `test_a_late_bank_is_refused_without_a_call_to_the_members_even_after_their_job`.

**The cost.** As in 705.
