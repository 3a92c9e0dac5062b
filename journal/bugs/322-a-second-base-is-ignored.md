# Bug 322: a second `base` is ignored

Status: fixed.

An independent tester of the model of differences found it (differences 1). A bank corrected the file for a new shape, and a tensor that nobody trained moved by 0.096.

**Cause.** A state that was there already was returned, and the file was never read.

**Fix.** The second file replaces the added tensors, or is refused if the bank has signed a move for that round. With no new shape, a file that is not the round's result is refused.

**Test.** `TestASecondGiftReplacesTheFirstUntilAMoveIsSent`. **Cost.** `base` reads the file once more.
