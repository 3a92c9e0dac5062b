# Bug 559: A repeated `recover` ends as `bad_request` if a node is restarting

Status: fixed.

The final check found it, with an independent tester's script for bug 305, in the sixth try. A node answered the command's survey, and had closed its port to start afresh when the word came. The message said to run the command again, but its code said not to.

**The cause.** An error of the network has no code, and the command takes an error without one for a mistake on its own machine. [Bug 551](551-a-recovery-that-has-worked-is-refused.md) had the same effect for another reason.

**The fix.** Such a failure is `unavailable` wherever `recover` or `restore` calls all the nodes. The test is `TestANodeThatRestartsAfterTheSurveyMayBeTriedAgain`, which failed before. The fix costs nothing.
