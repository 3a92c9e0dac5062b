# Bug 698: Trees miss pooled XGBoost with few rows or heavy class weights

Status: fixed.

It was known before 0.1.0, from the project's benchmark.

**The steps.** The gaps were 0.02 with 3,000 rows, and 0.04 with `scale_pos_weight=40`.

**The cause.** A split adds up the noise of up to 32 bins.

**The fix.** Where few rows matter, each tree sums neighbouring bins together, and rows have a lower limit, so that the noise is lower too. Choosing splits on unweighted gradients was not built: at margins that were fitted with weights, those gradients are biased.

**The test.** The case of a heavy class in `test_heavy_weights_do_not_drown_the_other_rows`.

**The cost.** See [the journal](../trees-on-rare-fraud.md).
