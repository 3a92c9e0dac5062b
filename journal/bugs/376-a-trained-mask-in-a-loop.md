# Bug 376: A trained mask is never averaged

Status: fixed.

**Found by** an independent tester who followed leads from reading the code ("leads 12").

**How it showed.** Without `shared=`, four banks ended with four different values of a trained `gate_mask`. It is a rest of [bug 273](273-a-trained-mask-is-never-averaged.md).

**The cause.** `SharedBase` left every local tensor out of its checks, though some are local only by a guess.

**The fix.** A tensor that only looked like a constant or a statistic is checked as if `shared=` named it. It is refused if it has a gradient, and a constant also if it changes, unless `private=` names it.

**What it cost.** A copy of each such constant in memory.

**The test** is `test_a_trained_tensor_that_was_taken_for_a_mask_is_refused`.
