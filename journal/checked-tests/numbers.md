# Changed tests: statistics, ties and the privacy budget

The first fixes of bugs 144, 145, 154, 155 and 156 only added tests. Somebody who did not write them found no existing test changed or removed.
That check then changed one of the new tests, and nobody else has checked this yet.

| test | the change | why |
| --- | --- | --- |
| `test_what_would_be_misread_is_refused` ([bug 144](../bugs/144-wrong-statistics.md)) | Three cases wanted dates and durations refused. Three others replace them: months, no unit, and dates as the edges of durations. | The refusal weakened the promise. `test_dates_and_durations_are_seconds_whatever_unit_each_bank_has` now wants right answers from the same three calls, with `NaT` and with another unit at each bank. |
