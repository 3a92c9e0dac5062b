# Bug 379: `Statistics` counts a missing category as -9.2e18

Status: fixed.

## How it showed

An independent tester of model files found it (files 1). A DataFrame had an integer column and a categorical one with gaps. The lowest bin got 1,337 rows for 435, at every bank, with no error.

## The cause

One `np.asarray` converted the whole table. The library then chooses one type for all columns, and says nothing if a value does not survive that. The same call dropped the unit of durations (380), overflowed far dates (381), and rounded long whole numbers beside floats (what was left of 199).

## The fix

`_columns.py` splits a table of pandas, Polars or Arrow into columns, takes the missing values from the library's own mask, and converts only the rest. `Statistics` keeps each column in its own type and unit. Where values must share an array, as in a list of rows or of edges, `join` picks a type that holds them all, or refuses. Times beside numbers are now refused from every library, as they were from pandas. So is a Polars column of structs, whose fields went by position.

## The tests

The tester's script passes. `python/tests/frameworks/test_columns.py` has each fault in four to seven forms of table.

## What it cost

A plain list is looked through once more, in Python. That was not timed.

## The attack

An independent tester of the fixes tried about 65 inputs, and found no fault in it. It saw once that `Decimal`s above 2^53 are rounded, as they were before. That is a lead.
