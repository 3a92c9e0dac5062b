# Bug 684: Without noise and the pipeline, the trees are not always XGBoost's

Status: fixed.

An independent tester of the trees found it in 0.1.0.

**The steps.** Probabilities differed by up to 0.12 with `alpha` beside `max_delta_step` or a constraint, and by 0.002 with `scale_pos_weight`.

**The cause.** XGBoost 3.2 leaves `alpha` out of the gain in those cases. With `scale_pos_weight`, and for `reg:pseudohubererror`, it takes the first margin from one Newton step.

**The fix.** A call that asks for XGBoost's very trees gets those rules.

**The test.** `test_they_also_have_xgboosts_first_margin_and_its_gain_with_alpha`.

**The cost.** None.
