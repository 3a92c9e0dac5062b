# Bug 506: After a restore, `base` overwrites a tensor that a lost shape added

Status: fixed.

An independent tester of the fixes to differences found it. An adapter lost three rounds of training, or every loop stopped. It came with the fix of [bug 460](460-a-new-key-and-a-restore.md).

**Cause.** The lost round was taken to have the backup's shape, so the adapter passed for new. Loops give such a base by themselves.

**Fix.** It goes by the shape of the bank's own state of that round.

**Test.** `TestAGivenBaseLeavesATensorThatALostRoundHadTrained`.
