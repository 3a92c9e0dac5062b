# Bug 236: Noise made running variances negative, and a real ResNet gave only NaN

Status: mended, for the command and for `Bank.submit`.

## How it showed

A test with public models followed the advice to ask for a larger bound. ResNet-18 has variances from 1e-45 to 5,739, and at a bound of 8,000 the error was 2.4e-4. Six variances came back below -1e-5,
and 75 in ResNet-50. Every command succeeded, and every output was NaN.

With `clip=True`, two relatives gave wrong values with only a line in the log: Keras 2's `moving_variance:0` of 2,440 became 8, and a mask of -1e9 became -8.

## The cause

A layout had no way to say that a tensor is not averaged, so a file's every floating-point tensor was treated as a weight.

## The fix

The layout names [local tensors](../real-files.md). Where a variance is shared all the same, as in a federation that was dealt before, the client raises to 0 what lies below 0 by less than the error bound,
[where that keeps the tolerance](258-removing-noise-passes-the-tolerance.md).
`clip=True` refuses such a statistic or mask by name.

## The tests

`python/tests/test_files.py`, `TestNoiseMakesNoVarianceNegative`, and `make check-models`.
