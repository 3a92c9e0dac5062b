# Bug 531: In ghost mode, a layer that is unfrozen later is not clipped

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** At an epsilon of 0.38, a row with one large feature was detected in 80 of 80 runs.

**The cause.** Opacus measures the norm over the parameters that trained at `make_private`, and steps all that train now.

**The fix.** The budget refuses a step unless the first include the second.

**The test** is `test_ghost_clipping_trains_no_layer_that_it_does_not_clip`.

**What it cost.** Such a program must unfreeze the layer before `make_private`.
