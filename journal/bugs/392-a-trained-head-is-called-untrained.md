# Bug 392: After a resume, the trained head is marked as never trained

Status: fixed.

**Found by** an independent tester of the training connectors ("training 11").

**How it showed.** After two kills, a bank was told that training had never changed its classifier.

**The cause.** The resumed head was taken for the program's first values, and was saved at once.

**The fix.** [One path for every restart](../one-restart-path.md). The marks come from the saved head.

**What it cost.** Nothing.

**The test** is `test_a_head_that_a_resume_brought_back_still_counts_as_trained`.
