# Bug 467: `--at` in a plain folder can take an older backup than the last by that time

Status: open.

## How it showed

An independent tester of the fixes found it. It came with the fix of bug 340, and takes a run while the cluster is idle.

## The cause

An index that has not changed is written again, and `--at` goes by the files' times.

## The fix

None yet: there was no time. Naming a file in `earlier/` works.

## The tests

CI has no test of its own for it yet.
