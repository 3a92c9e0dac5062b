# Bug 445: A new head on a kept backbone replaces the saved one

Status: fixed.

**Found by** an independent tester who attacked the fixes of the training loops ("attack1 4 and 11").

**How it showed.** After Ctrl-C, a program built a new classifier around its backbone, and trained on with that. A second `train()` also kept a head that had diverged. The fix of bug 389 caused both, and they were in no release.

**The cause.** One tensor that the process had seen made the whole head count as its own.

**The fix.** The callback keeps the head only if it has seen all of it, and it is finite.

**What it cost.** Nothing.

**The test** is `test_a_second_training_keeps_only_a_sound_head_of_its_own`.
