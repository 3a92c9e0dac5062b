# Bug 515: Ghost clipping clips nothing if the losses are a column

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** With the manual's model in ghost mode, a step that was charged an epsilon of 0.38 showed whether a row was in the data in 80 of 80 runs.

**The cause.** Opacus multiplies the rows' factors, of shape `(n,)`, by their losses, of shape `(n, 1)`. Each row then gets the sum of all the factors.

**The fix.** The budget has the model return factors that take one loss for each row, in any shape, and refuse any other number. It also refuses a step in ghost mode that nothing has clipped, as when the program calls its plain loss.

**The test** is `test_ghost_clipping_clips_each_row_of_a_column_of_losses`.

**What it cost.** Accounts that were kept for such steps are too low.
