# Bug 709: A model refuses the frame that it was trained on

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** Columns from `groupby().agg()` gave `feature_names mismatch` in `predict`.

**The cause.** Their names were written as tuples, and XGBoost joins the levels with a space.

**The fix.** They are joined in the same way.

**The test.** `test_columns_with_two_levels_and_a_bank_with_empty_validation_arrays`.

**The cost.** None.

**The attack.** An independent tester found that a job which 0.1.0 had finished on such a frame no longer gave its model. The names of such a job's columns are no longer compared, and its rows still are.
