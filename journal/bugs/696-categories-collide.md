# Bug 696: The Booster confuses categories whose labels are not ASCII

Status: fixed.

An independent reviewer of the design found it in 0.1.0.

**The steps.** With the 31 names of China's provinces, training reported an rmse of 0.100, and the returned model had 0.589.

**The cause.** XGBoost 3.2 cuts the labels' UTF-8 at offsets that count characters, both in a model's table and in `predict`. Release 3.5.1 does not.

**The fix.** If two labels have become equal, the model has no table, so XGBoost goes by the codes, and a warning says so. A right table cannot work with that `predict`. The attribute `categories` has the labels unchanged.

**The test.** `test_labels_of_any_script_stay_apart`.

**The cost.** Such a model does not recode a frame whose categories are in another order.
