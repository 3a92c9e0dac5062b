# Bug 690: A rare flag that marks half of all fraud is never used

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** A flag on 2,084 of 300,000 rows had 10% fraud, against 0.07%. No tree split on it.

**The cause.** The floor was in units of h, and took a row to weigh 0.25. At that rate of fraud it meant 8,000 rows.

**The fix.** Each cell of a histogram also counts its rows, with noise. A child needs 40 of them, and by default no h.

**The test.** `test_a_leaf_may_have_a_hundred_rows_and_never_has_under_forty_at_any_rate_of_fraud`.

**The cost.** A sum has half as many cells again. See [the journal](../trees-on-rare-fraud.md).
