# Bug 330: After stricter terms, a bank without its state cannot catch up

Status: open.

## How it showed

An independent tester of models of differences found it (differences 9).

## The cause

The replay from the snapshot passes through a round with the old terms.

## The fix

[An attempt](../handed-bases.patch) was undone: see [bug 324](324-a-handed-base-outvotes-the-others.md).

## The tests

CI has no test of its own for it yet.
