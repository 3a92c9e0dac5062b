# Bug 327: a new shape whose first values differ ends the model

Status: fixed.

An independent tester of the model of differences found it (differences 5). Each bank gave its own values for a newly shared tensor. Nobody could fetch that round, or submit to a later one.

**Cause.** Every later round rested on one that had no base.

**Fix.** Such a round has no result. All banks give one file to `base --after` that round, as the refusal says, and go on. The older tensors and the momentum carry over.

**Test.** `TestBanksWhoseNewTensorsDifferedGiveThemAgain`. **Cost.** That round's training is not used. The Python loops do not take this step by themselves, so the next round is sent with `submit`.
