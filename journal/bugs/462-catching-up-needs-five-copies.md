# Bug 462: A bank that missed three rounds needs five copies of the base

Status: open.

## How it showed

An independent tester of the clients found it, on a disk with room for three.

## The cause

The bank keeps the states that are held, the two newest, and a draft.

## The fix

[An attempt](../handed-bases.patch) was undone: see [bug 324](324-a-handed-base-outvotes-the-others.md).

## The tests

CI has no test of its own for it yet.
