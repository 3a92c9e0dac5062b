# Bug 199: `Statistics` rounded whole numbers above 2^53

Status: mended.

## How it showed

An independent tester of the clients found it. Of 20 values around 10^17, with an edge there, `histogram` counted 2 and 18 instead of 10 and 10. Their deviation was 6.14 instead of 5.77.

## The cause

Rows and edges were turned into floats. Bug 144 had mended that only for dates and durations.

## The fix

A column or a list of edges that has such a whole number stays whole. `histogram` compares it exactly, and `moments` measures from the column's first value, as for times.
An edge that a float holds names the same question in either type. `quantiles` is unchanged, since it promises only 1 part in 2,048.

A table or a list that mixes such numbers with floats was still rounded, until the fix of [bug 379](379-a-missing-category-is-counted.md).

## The tests

`test_long_whole_numbers_are_not_rounded`, in `python/tests/test_long_whole_numbers.py`, fails without the fix.

## What it cost

Such a column is sorted in Python, which is slower.

## The attack

An independent check compared 25 random histograms and moments of two banks with exact fractions. Columns lay around 0, ±2^53, ±10^17 and 2^60, with outliers, masks,
a bank with no rows, a bank with floats, and edges for each column. It found no fault.
