# Bug 549: Ghost clipping misses a penalty, or a weight that is used outside its layer

Status: fixed.

**Found by** an independent tester who attacked the fixes of the privacy budget.

**How it showed.** At an epsilon of 0.38, a row was detected in 100% of 80 runs with a mean penalty added to the loss, and in 92% with a tied decoder.

**The cause.** Opacus adds a scalar to every row's loss, so it gets the mean of their factors. And it measures a weight's gradient only inside the weight's own layer.

**The fix.** The budget refuses losses whose graph reduces to one number by a usual operation, or uses a weight of a linear or embedding layer twice. It also refuses 16 bits in ghost mode, which round the sum of the rows before the noise.
Other layers' weights, and other ways to mix rows, are not seen.

**The test** is `test_ghost_clipping_takes_no_gradient_that_it_does_not_bound`.

**What it cost.** Such programs must change their loss, or use the default clipping.
