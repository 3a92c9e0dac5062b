# Bug 31: statistics were silently wrong after a reshape

Status: mended.

## How it showed

After the roster grew, a restarted program read a mean of 199.2 for 99.6. A bank that had heard of the new plan spoiled
the open round for all. More cells stopped a running program.

## What caused it

`moments` and the metrics took their unit from the bound that the bank had last heard of, and answers were laid out in
the shape that it had last heard of.

## The fix

A real number is sent as digits of 24 bits in a fixed unit, which every plan takes. If an answer does not fit the shape
or the bound that the bank knows, or the client refuses it, the bank asks for those of the answer's own round.

## The test

The tests with `roster_has_grown`, `heard_of` and `more_cells` in `python/tests/test_statistics_hold_up.py`, and
`test_banks_that_have_heard_of_different_bounds_get_the_right_answers`.

## What it cost

A metric takes 7 cells, and a column's moments 21. The banks learn a carry for each digit. Answers of the older format
cannot be read.

## The attack

An independent check read the digits and the retry in the round's own shape, and found no unit that depends on a bound.
It ran the tests again after the further mend of bug 91. It did not run the seeded test with this fix taken out.
