# Bug 324: Newcomers erase every bank's outer momentum

Status: fixed.

An independent tester of models of differences found it (differences 6). Two newcomers and one older bank made a round, and all five banks were 0.104 off.

**Cause.** A handed base has a momentum of zeros, and counted towards the majority.

**Fix.** [It outvotes no bank of its round that has verified its base](../handed-bases.md).

**Tests.** `TestNewcomersTakeTheOuterMomentumFromTheOthers`, `TestAWrongHandedBaseOutvotesNobody` and their neighbours.

**Cost.** With momentum, the first `submit` under a new key also gives the snapshot, which the fetch did before. A round that adds tensors has no result if newcomers are most of it.

**The attack.** An independent tester found five bugs in a first attempt, which was undone. The entry above has each, and what became of it.

**A round of only newcomers** still pinned the file that most were handed, if there was no momentum. Now it pins nothing, so older banks work its base out. A newcomer gets the result only once one of them has given the nodes the same base.
`TestARoundOfOnlyNewcomersCannotUndoTraining` failed before that.

So newcomers now wait for an older bank's fetch. If every bank is replaced at once, the model must be added again from the file. Such a round that also adds tensors has no result.
Letting only the older banks ignore the pin would have given two results for one round.
