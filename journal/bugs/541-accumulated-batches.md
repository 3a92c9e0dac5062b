# Bug 541: Gradient accumulation is charged a fifth of its cost

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** With `signal_skip_step`, 16 batches made one step. The budget charged an epsilon of 0.88 for one of 4.17.

**The cause.** It counted the steps, and not the batches in each.

**The fix.** A step may have [no more rows than one batch](145-noise-changes-between-batches.md#other-batches-and-an-old-file) that was drawn.

**The test** is `test_several_batches_are_not_accumulated_into_one_step`.

**What it cost.** Such a program must draw large batches, and take each in parts.
