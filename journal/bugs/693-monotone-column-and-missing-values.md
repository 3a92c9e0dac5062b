# Bug 693: With a monotone constraint, missing values cannot be told from the lowest bin

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** Fraud was 21% where a count was missing, and 3% where it was 0. With the constraint -1, the model predicted 7.2% for both.

**The cause.** The backward scan stopped one bin short, so the missing values alone were tried on one side only.

**The fix.** It scans all bins, and the model's file has a threshold below every value for that split.

**The test.** `test_a_monotone_column_parts_off_its_missing_values_on_either_side`.

**The cost.** None.
