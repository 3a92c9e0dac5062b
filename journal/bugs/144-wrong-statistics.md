# Bug 144: Statistics gave wrong numbers for some kinds of input

Status: mended.

## How it showed

An independent tester of the clients found it, on a real cluster with no fault. Every bank got these results, and no error (§B8).

| input | result | pooling gives |
| --- | --- | --- |
| dates, one of them missing (`NaT`) | a mean of -9.1e16 | 20503.5 |
| a masked array | a mean of -299.3 | 50.5 |
| metrics with the weights 1.9, 1.1 and 1 | 2.333 | 2.025 |
| the quantile 0.07 of 1 to 100 | 8 | 7 |
| values near 1e-50 or 1e40, or for `moments` near 1e-23 | 0 or infinity | the value |

Reading showed three more. Banks whose dates had different units were summed as if they had one. A complex number lost its imaginary part.
And a metric that was infinite or huge at one bank was averaged over the others, with a warning only in that bank's log.

## The cause

The package let NumPy and `int` convert whatever they could. They drop a mask, a date's unit and a weight's fraction without a word.
Nothing checked that an answer was within the range of the numbers that carry it. And 300 times 0.07 is a little more than 21 in floating point.

## The fix

- Rows, scores, edges, shares and metrics pass through one function, `_tensors.to_float64`. It makes a masked value NaN, and refuses dates, durations and complex numbers.
  Its error says how to turn dates into numbers, in a way that makes `NaT` NaN. We did not choose a unit for the banks, since the results and edges would then be in another unit than their rows.
- A masked value is refused where nothing can be missing: in an update, a sum, a label or a score.
- The weight of metrics must be a whole number from 0 to below 2^48. In Flower and FLARE a site logs any other, and makes that step's averages NaN, so that no site waits for it.
- A metric that is infinite or huge at any bank is NaN at every bank.
- A share counts as smaller by 1 part in 2^50, which undoes its rounding. A share given as a float32 is still taken at its exact value.
- A quantile beyond the range of a float32 is refused, and so are the moments of a column whose root mean square is below 1e-16 but not 0.
  That is judged from the totals. So all banks get the same error, one tiny value among ordinary ones does no harm, and no bank's dropping out shows its values.

## The tests

The tests in `python/tests/test_statistics.py` from `test_masked_values_are_missing` on. Each failed without the fix, except
`test_values_beyond_the_range_do_not_matter_unless_the_answer_is`, which guards against refusing too much.

## What it cost

Columns of type `datetime64` or `timedelta64` must be converted first, though they gave right answers if nothing was missing and all banks had one unit.
A Flower or FLARE step in which a site has a weight with a fraction has no averages.
The keys of quantiles changed for infinity and beyond the range of a float32, so all banks should upgrade together. No stored or wire format changed.

## The attack

Nobody has attacked the fix yet.
