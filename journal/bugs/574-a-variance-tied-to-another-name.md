# Bug 574: A variance turns negative if it is tied to a tensor with another name

Status: fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** A running variance had a copy named `sigma2`. Of its 64 values, 7 to 15 came back negative, in both kinds of model.

**The cause.** Only the variance was raised to zero, and both then got their mean.

**The fix.** Where the variance is not negative, nor is that mean. A model of differences gets this with its next plan, since its earlier rounds must give the bits that they gave.

**The test** is `TestAVarianceTakesNoNegativeNoiseFromATensorThatItIsTiedTo`.

**What it cost.** One more field in a plan.
