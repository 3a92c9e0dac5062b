# Bug 327: A new shape whose first values differ between banks ends the model for good

Status: open.

## How it showed

An independent tester of models of differences found it (differences 5).

## The cause

Nothing compares the banks' first values before the round publishes.

## The fix

[An attempt](../handed-bases.patch) was undone: see [bug 324](324-a-handed-base-outvotes-the-others.md).

## The tests

`test_a_model_outlives_first_values_that_differ` is expected to fail.
