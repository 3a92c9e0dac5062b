# Bug 700: The rule on other members ignores validation rows

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** Three banks kept their held-out rows after a fourth had joined. The two error rates gave its exact number of frauds.

**The cause.** Only the training labels were recorded.

**The fix.** A record has digests of the training labels, the validation labels and both together, and each is compared with all three. Records of 0.1.0 have only the first.

**The test.** `test_validation_rows_are_in_no_job_with_other_members_either`.

**The cost.** None.
