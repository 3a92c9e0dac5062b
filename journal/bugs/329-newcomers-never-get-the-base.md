# Bug 329: newcomers who are half of each round never get the base

Status: fixed.

It has the same finder, cause, fix and test as [bug 324](324-a-handed-base-outvotes-the-others.md) (differences 8).
