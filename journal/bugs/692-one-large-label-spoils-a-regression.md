# Bug 692: One large label spoils a regression for all other rows

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** One loss of 2,000,000 among 60,000 of about 100 raised the median error from 7.0 to 72.4.

**The cause.** That row decided the scale of the noise, as in 689.

**The fix.** As in 689.

**The test.** `test_one_large_label_does_not_drown_the_other_rows`.

**The cost.** As in 689. One noise still serves all rows. Where a third of the labels are 10,000 times another third, the mean errors match XGBoost's, and the median error is twice as large.

**The attack.** An independent tester found that one huge label still decided where `reg:pseudohubererror` starts, so that no tree split. It now starts from the labels' median, which the sums for the cuts find too. The test of that is named in 688.
