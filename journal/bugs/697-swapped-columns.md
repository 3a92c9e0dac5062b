# Bug 697: Banks whose arrays have their columns in different orders train wrong trees

Status: fixed where the columns differ in their distributions; the rest is a limit.

It was known before 0.1.0, from a check of changed tests. Commit 2816680f had dropped its case.

**The steps.** Two banks give the same `feature_names` to arrays whose columns differ in order. The job ran.

**The cause.** Only the names were compared.

**The fix.** Each bank with an array compares its columns, at home, with the counts that it has seen for the cuts. If some are far more like each other's at the other banks than like their own, all members get `MixedQuestions`. They can then call again with the same name. Two flags may trade places, and a DataFrame is not checked.

**The test.** `test_an_array_with_swapped_columns_is_refused_and_can_be_put_right` and `test_banks_with_other_customers_are_not_taken_for_swapped`.

**The cost.** No round.

**What is left.** Two columns with the same distribution give the same counts in either order. `test_swapped_columns_with_one_distribution_are_refused` is expected to fail.

**The attack.** An independent tester had right arrays refused, whose 30 columns had means that differed between the banks. Some always formed a cycle by chance. A misplaced column must now also be far more unlike than the bank's other columns (`test_many_columns_of_one_family_are_not_taken_for_swapped`).
