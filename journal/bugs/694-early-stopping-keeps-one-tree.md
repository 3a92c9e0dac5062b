# Bug 694: With a low eta, early stopping by auc keeps one tree

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** With `eta=0.005` the reported area stayed at 0.5, and jobs ended with one tree.

**The cause.** The 512 thresholds were fixed, and the first trees moved no row across one.

**The fix.** They are spread over the margins that the trees so far can give.

**The test.** `test_the_areas_see_the_smallest_steps`.

**The cost.** None.
