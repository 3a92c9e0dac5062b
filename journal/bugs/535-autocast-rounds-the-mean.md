# Bug 535: Under autocast, one row can move a private step by many times the clipping norm

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** With batches of about 32,500 rows and an epsilon of 0.38, one row was detected in 80 of 80 runs.

**The cause.** Each row's gradient has 1/n rounded to 8 bits, and Opacus multiplies by the exact n. One more row can so rescale all the others by 0.4%.

**The fix.** The budget refuses a step whose graph narrows to 16 bits, unless the losses are summed.

**The test** is `test_autocast_needs_a_sum_of_the_losses`.

**What it cost.** A program with autocast must use `loss_reduction="sum"`.
