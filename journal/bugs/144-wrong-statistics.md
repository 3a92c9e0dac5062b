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

- Rows, scores, edges, shares and metrics pass through one function, `_tensors.to_float64`. It makes a masked value NaN, and refuses complex numbers.
- Rows and edges may be dates or durations. They become whole seconds and a fraction, so no nanosecond is lost, and `NaT` is missing. The question names their kind,
  so dates are never summed with another bank's numbers. Elsewhere, as in scores, they are refused.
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

Results for `datetime64` and `timedelta64`, and edges that are plain numbers, are in seconds where they were in the array's own unit.
So a quantile of a few whole days is right to 1 part in 2,048, and no longer exact. Histograms have another name in the question.
A Flower or FLARE step in which a site has a weight with a fraction has no averages.
The keys of quantiles changed for infinity and beyond the range of a float32, so all banks should upgrade together. No stored or wire format changed.

## The attack

An independent check found that the first fix weakened the promise. It refused `datetime64` and `timedelta64`, and reworded the guide's "times and dates included".
Those words came from [bug 32](32-deviations-and-averages.md), whose dates were numbers. But a reader would not know that, and such columns had given right answers.
The check put the words back and wrote the conversion above. Its three tests, from `test_dates_and_durations_are_seconds_whatever_unit_each_bank_has` on, failed without it.
Nobody else has attacked that conversion yet.

It ran the first tester's cases on a real cluster, with dates expected in seconds. With no cluster, it compared 3,000 random histograms with NumPy's,
and 2,000 columns of dates and durations with exact arithmetic, in eight units and up to the ends of their range. All agreed.

Two limits remain. A deviation is no finer than about 2e-22, and nothing is raised: for values near 1e-15, one of 2.89e-23 came out as 2.96e-23.
More digits would leave room for fewer than the promised 700 columns, and a refusal would hit columns that are constant but for rounding.
And a weight with a fraction is refused, and not used. The weight was always declared an `int`, and a fraction was always cut off.
