# Bug 381: 9999-12-31 becomes a day in 1816

Status: fixed.

## How it showed

An independent tester of model files found it (files 3). Beside a column in nanoseconds, 1,212 such dates were counted in the wrong bin.

## The cause

[Bug 379](379-a-missing-category-is-counted.md) has the account.

## The fix

Each column keeps its unit.

## The tests

The tester's script passes. `test_each_column_of_dates_keeps_its_unit` and `test_dates_that_fit_no_one_unit_are_refused`.

## What it cost

Nothing that was noticed.
