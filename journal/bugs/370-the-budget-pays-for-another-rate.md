# Bug 370: The privacy budget charges 0.26 for an epsilon of 2.58

Status: fixed.

**Found by** an independent tester of the training connectors ("training 12").

**How it showed.** A bank raised its sampler's rate tenfold, and the budget went on charging the old rate.

**The cause.** It read `loader.sample_rate`, which Opacus only stores.

**The fix.** It pays for the sampler's rate, checks that again for each batch, and refuses any sampler but Opacus's two. The distributed one passes over empty batches, so its rate is divided by the chance that a batch has a row.

**What it cost.** A little more epsilon where a rank's batches have only a few rows.

**The test** is `test_the_budget_pays_for_the_rate_that_the_sampler_uses`.

**The attack** found [bug 452](452-a-schedule-shrinks-the-noise.md), which is of the same kind.
