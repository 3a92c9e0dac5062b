# Bug 32: deviations of times and dates were wrong, and `averages` dropped large banks

Status: mended.

## How it showed

An hour of Unix times had a deviation of 1,280 for 1,039, and dates had 0 for 8.95. A bank whose metric times its weight
was above 2^30 was left out of the average. A large bank that came late got an error in place of the moments.

## What caused it

`moments` subtracted squares that it had rounded, in a unit that a first round had chosen. Metrics had a small fixed
range.

## The fix

Each bank works out its own mean and spread, and sends its count, sum and sum of squares as long whole numbers. The
totals are subtracted exactly. A metric times its weight may be up to 2^63.

## The test

The tests with `far_from_zero`, `large_weight` and `starts_late` in `python/tests/test_statistics_hold_up.py`.

## What it cost

The cells of bug 31. `moments` takes one round in place of two.

## The attack

An independent check read the arithmetic. The digits have room for the largest column and metric that are accepted, and
the subtraction is exact. It found nothing, and ran only the existing tests.
