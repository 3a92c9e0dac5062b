# Bug 329: Newcomers who are half of each round never get the base

Status: open.

## How it showed

An independent tester of models of differences found it (differences 8).

## The cause

A handed base has no momentum, so no base has a majority.

## The fix

[An attempt](../handed-bases.patch) was undone: see [bug 324](324-a-handed-base-outvotes-the-others.md).

## The tests

CI has no test of its own for it yet.
