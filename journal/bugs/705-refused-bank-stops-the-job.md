# Bug 705: A refused bank that keeps calling stops the members' job

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** The job never passed its sixth tree, and failed after 20 interruptions.

**The cause.** Each hello sent the members back to a checkpoint, and those were ten trees apart.

**The fix.** Members save a checkpoint when a step is interrupted. A job's rounds also carry a sign with hashes of its name and members. A caller reads the latest round first, and is refused or waits without saying hello.

**The test.** `test_a_stranger_that_keeps_interrupting_undoes_no_step`, and the test of 707.

**The cost.** Each call of `train` fetches one more round.
