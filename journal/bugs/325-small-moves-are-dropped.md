# Bug 325: small moves are dropped in every round

Status: open.

An independent tester of leads that came from reading found it (leads 13). Rows that moved by 2e-5 in each of 70 rounds lost 89% of that.

**Cause.** While a block's flag is down, a step within the noise is set to zero, and no bank carries it into its next move.

**Test.** `test_small_moves_of_a_row_add_up` is expected to fail.
