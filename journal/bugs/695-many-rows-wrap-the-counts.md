# Bug 695: Many rows wrap the counts of trees

Status: fixed.

An independent tester of secrecy found it in 0.1.0.

**The steps.** With 17.2 million rows under a bound of 2^24, no tree had a split, and there was no error.

**The cause.** Counts were sent as single cells, whose totals are taken modulo twice the bound.

**The fix.** The first counts are sent in several cells. They give the number of rows, and later counts take several cells if that number needs it.

**The test.** `test_more_rows_than_a_cell_can_count`.

**The cost.** A few cells.
