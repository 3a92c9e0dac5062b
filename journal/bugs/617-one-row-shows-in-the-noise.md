# Bug 617: one row shows in the size of the noise

Status: fixed.

An independent tester of the clients found it at 52238234. With the manual's recipe, the spread of the average told 10,000 rows from 10,001 in 24 rounds of 24, at an epsilon that allows 56%.

**The cause.** Opacus takes the sample rate, the steps of an epoch and the divisor of the noisy sum from the exact number of rows. The budget took all three as they were.

**The fix.** The first `batches` sets them again, from the batch size and a public figure, and likewise the noise of `make_private_with_epsilon`. The figure is `rows=`, or else a count with noise, which the budget pays for once for each model.
Opacus keeps no batch size, so `_sizes.py` wraps `make_private` to note it.

To pin the first number of rows that the budget sees would have passed the tester's script, and hidden nothing: that number differs between the two sets of rows too. To demand `rows=` would have stopped every existing program.
A data set that has doubled only gets a line in the log, since a refusal would depend on the true count.

**The test.** `test_one_row_changes_neither_the_noise_nor_the_rate_nor_the_steps`, and the two after it in `python/tests/frameworks/test_privacy.py`.

**What it cost.** Without `rows=`, about 0.2% of the budget, so `Budget.spent` is then a little above Opacus's own figure. `sealedsum.privacy` must be imported before `make_private` is called. What a program itself computes from `len(dataset)` is still not covered.

**The attack.** An independent tester got 16 guesses of 16 right in two other ways: with a loader from `DPDataLoader.from_data_loader`, and with `LambdaNoise` after `make_private_with_epsilon`.
The batch size is now noted in `from_data_loader` itself. Such a noise that has been changed before the first `batches`, and a rate that has been scaled by then, are refused (`test_other_calls_of_opacus_show_no_row_either`).
