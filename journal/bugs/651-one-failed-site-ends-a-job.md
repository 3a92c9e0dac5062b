# Bug 651: one failed site ends a job of Flower or FLARE

Status: fixed.

An independent tester of the clients found it at 52238234. A site failed in the extra task of a job's first round. The next task went only to that site, and the job ended, though the others were a quorum.

**The cause.** The server kept that site's old receipt, and so took all others to be a round ahead.

**The fix.** A site without a receipt for the extra task no longer counts. And a step that has left sites out ends no job if the rest fail: the job goes on from the round of those that were ahead.

**The test.** `test_a_site_that_fails_its_extra_task_holds_nobody_back`, and the test after it.

**What it cost.** Nothing.

**The attack.** None has been made yet.
