# Bug 488: Adaptive clipping shows more than the budget pays for

Status: fixed.

**Found by** a second independent tester of the clients (`adaptive_clipping_is_undercharged`).

**How it showed.** With `clipping="adaptive"`, the size of the last step told whether one row was in the data, more surely than the charged epsilon allows.

**The cause.** Opacus divides its noisy count of unclipped rows by the batch's true size. A row then moves that by up to twice what the noise is chosen for.

**The fix.** The budget centres the count, so that each row adds or takes a half, and has it divided by the expected size. That alone failed the tester's script, since the expected size follows the number of rows. So the count's noise is doubled too.

**The test** is `test_adaptive_clipping_shows_no_more_of_a_row_than_is_paid_for`.

**What it cost.** The clipping norm is noisier. An account that was kept with such clipping is too low.

**The attack** took each batch in parts. Opacus then counts only the last, whose size one row can change by far more. Such a step is now refused before it changes a weight.
