# Bug 321: after a restore, lost rounds count twice

Status: fixed.

An independent tester of the model of differences found it (differences 2). One bank had lost its state and trained from a lost round. Every bank's result was 0.065 off.

**Cause.** That bank measured its move from the restored round, and the others pinned the lost one.

**Fix.** It gets `stale`, and is told which round to train from.

**Test.** `TestAMoveFromALostRoundNeedsThatRoundsBase`. **Cost.** That bank trains the round again.
