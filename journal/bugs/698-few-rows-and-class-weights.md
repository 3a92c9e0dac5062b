# Bug 698: Trees miss pooled XGBoost with few rows or heavy class weights

Status: fixed for class weights, and partly for few rows.

It was known before 0.1.0, from the project's benchmark.

**The steps.** The gaps were 0.02 with 3,000 rows, and 0.04 with `scale_pos_weight=40`.

**The cause.** A split adds up the noise of up to 32 bins.

**The fix.** Where few rows matter, each tree sums neighbouring bins together, and rows have a lower limit, so that the noise is lower too. Choosing splits on unweighted gradients was not built: at margins that were fitted with weights, those gradients are biased.

**The test.** The case of a heavy class in `test_heavy_weights_do_not_drown_the_other_rows`.

**The cost.** See [the journal](../trees-on-rare-fraud.md).

**What is left.** With 3,000 rows the mean gap is 0.019, and one seed of five had 0.031. Frauds among fewer than 40 rows are not found at all, since no leaf may be so small. `test_frauds_among_under_forty_rows_are_found` is expected to fail.
