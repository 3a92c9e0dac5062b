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
- Rows and edges may be dates or durations. Results are in seconds, no nanosecond is lost, and `NaT` is missing. The question names their kind,
  so dates are never summed with another bank's numbers. Elsewhere, as in scores, they are refused.
- A masked value is refused where nothing can be missing: in an update, a sum, a label or a score.
- The weight of metrics must be a whole number from 0 to below 2^48. In Flower and FLARE a site logs any other, and makes that step's averages NaN, so that no site waits for it.
- A metric that is infinite or huge at any bank is NaN at every bank.
- A share counts as smaller by 1 part in 2^50, which undoes its rounding. A share given as a float32 is still taken at its exact value.
- A quantile beyond the range of a float32 is refused, and so are the moments of a column whose deviation is too fine for their unit, 2^-80.
  That is judged from the totals. So all banks get the same error, one tiny value among ordinary ones does no harm, and no bank's dropping out shows its values.

## The tests

The tests in `python/tests/test_statistics.py` from `test_masked_values_are_missing` on. Each failed without the fix, except
`test_values_beyond_the_range_do_not_matter_unless_the_answer_is`, which guards against refusing too much.

## What it cost

Results for `datetime64` and `timedelta64`, and edges that are plain numbers, are in seconds where they were in the array's own unit.
Histograms and moments have another name in the question.
A constant column below 7.5e-9 in size, other than 0, has no moments until it is scaled up. Its totals cannot be told from those of one that varies by less than the unit.
A quantile in a multiple of a unit, such as `timedelta64[10ms]`, is exact only if it is also a small whole number of a plain one.
A Flower or FLARE step in which a site has a weight with a fraction has no averages.
The keys of quantiles changed for infinity and beyond the range of a float32, so all banks should upgrade together. No stored or wire format changed.

## The attack

An independent check found that the first fix weakened the promise. It refused `datetime64` and `timedelta64`, and reworded the guide's "times and dates included".
Those words came from [bug 32](32-deviations-and-averages.md), whose dates were numbers. But a reader would not know that, and such columns had given right answers.
The check put the words back and wrote the conversion above. Its three tests, from `test_dates_and_durations_are_seconds_whatever_unit_each_bank_has` on, failed without it.

It ran the first tester's cases on a real cluster, with dates expected in seconds. With no cluster, it compared 3,000 random histograms with NumPy's,
and 2,000 columns of dates and durations with exact arithmetic, in eight units and up to the ends of their range. All agreed.

A second independent check found four faults, each shown on a real cluster, and mended them.

| fault | mend | test that failed without it |
| --- | --- | --- |
| A median of 30 days was 29.997 days, and had been exact before the conversion. | The search for times has its own list of points, with the small whole numbers of every unit. | `test_a_quantile_of_a_few_whole_units_is_exact` |
| A deviation in the last bits of the values was imprecise, since each bank's mean was rounded. | The rest of the sum is sent too, in a unit 256 times finer and in the same cells. Times are subtracted before they become floats. | `test_a_tiny_deviation_is_right` |
| A deviation near 2e-22 or below was wrong with no error, and the guide had gained a caveat. | Every bank gets an error, unless the values are large enough to need no rounding. The caveat is gone. | `test_a_deviation_too_fine_to_measure_is_refused` |
| A histogram miscounted attoseconds, and seconds beyond 2^53. | Times are compared with edges as whole numbers and fractions. | `test_times_that_one_float_cannot_tell_apart_are_counted_exactly` |

With no cluster, it compared random moments, and quantiles and histograms of times, with exact arithmetic. With the mends all agreed, or were refused as the guide says.

A third independent check attacked those mends on a real cluster, and reran the first tester's cases. It compared the moments of 1,238 columns, and the histograms and quantiles of 320 columns of times, with exact arithmetic.
They had eight units, missing values, masked arrays and pandas tables. All agreed. It confirmed the cost above: a constant column of 1e-9 is refused.
The guide said that today's dates are rounded down to the day, but one with a time of day can be rounded to a point within its day. The guide now says so.

A weight with a fraction is refused, and not used. The weight was always declared an `int`, and a fraction was always cut off.
