# Bug 524: A training loop replaces the first values that `base` gave

Status: fixed.

An independent tester of the fixes to differences found it, and at first it was only documented. A bank gave the agreed file, and its loop then put the program's own values in their place.

**Cause.** A loop gives its values at each start, and a second `base` replaces the first.

**Fix.** The bank notes a base that was given by hand. A loop's call refuses to replace that with other values, and the loop drops the update that it had trained from them.

**Test.** `test_a_loop_does_not_replace_the_first_values_that_its_bank_gave`.

**Cost.** The refusal comes after one round's training.

**The attack.** An independent tester's loop was refused for its placeholders of running statistics. Those are no longer compared (`TestALoopsPlaceholdersForStatisticsAreNotOtherFirstValues`).
