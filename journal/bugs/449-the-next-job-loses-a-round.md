# Bug 449: A job that follows another at once loses its first round

Status: fixed.

**Found by** an independent tester of the clients ("clients1 2").

**How it showed.** The first job ended with its receipts, before the round's deadline. The second trained, and was shown the same receipts.

**The cause.** A new job names no round to wait for.

**The fix.** A task that is given none waits for the round of the bank's last receipt, in Flower too.

**What it cost.** Up to 10 s at the start of a job, if that round still lacks its quorum.

**The test** is `test_a_new_job_waits_for_the_round_that_the_last_one_sent_to`.
