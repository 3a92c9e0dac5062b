# Bug 670: merging and unmerging an adapter bars every restart

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. Each restart ended with "these frozen weights differ from the founder's". They differed by 7e-9.

**The cause.** The rounded frozen weights were saved as changed, restored, and then hashed.

**The fix.** `Sight` allows for rounding. A tensor that the founder has recorded is never saved while it is frozen, so a restart also mends a real change. See [the design](../one-state-for-a-base.md).

**The test.** `test_merging_and_unmerging_changes_no_frozen_weight` and `test_many_merges_pass_for_rounding_and_one_that_stays_does_not`.

**The cost.** In 16 bits, a change of about a hundredth of the weights' size can pass for rounding.
