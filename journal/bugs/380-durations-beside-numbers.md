# Bug 380: Durations beside numbers lose their unit

Status: fixed.

## How it showed

An independent tester of model files found it (files 2). Three banks' Polars tables had a duration in three units, and its mean came back as 19,203,267,246.7 for 58.68 s.

## The cause

[Bug 379](379-a-missing-category-is-counted.md) has the account.

## The fix

Such a table is refused, as one of pandas was.

## The tests

The tester's script passes. `test_durations_are_not_mixed_with_other_kinds`.

## What it cost

Nothing that was noticed.
