# Changed tests: statistics, ties and the privacy budget

The first fixes of bugs 144, 145, 154, 155 and 156 only added tests. Somebody who did not write them found no existing test changed or removed.
That check then changed one of the new tests, and a second independent check judged that change.

| test | the change | why |
| --- | --- | --- |
| `test_what_would_be_misread_is_refused` ([bug 144](../bugs/144-wrong-statistics.md)) | Three cases wanted dates and durations refused. Three others replace them: months, no unit, and dates as the edges of durations. | The refusal weakened the promise. `test_dates_and_durations_are_seconds_whatever_unit_each_bank_has` now wants right answers from the same three calls, with `NaT` and with another unit at each bank. |

The verdict: it is as strict. Each of the three calls now has its answers checked, and the new refusals are held to the same assertions, that nothing is sent or published.
But the median is checked only to 1 part in 2,048, which hid that whole days were no longer exact. `test_a_quantile_of_a_few_whole_units_is_exact` now covers that.

The second check changed `test_a_frozen_tensor_is_not_taken_for_tied_to_the_one_that_training_returns` ([bug 154](../bugs/154-false-ties.md)), and [a third checked that](ties.md).
It had wanted a view accepted when training returns one name, which was the rest of the bug. It now wants that refused, and the view accepted when both are returned.
Its helper `run_task` now gives each new run an ID of its own, since the mod remembers the last run's ID.
