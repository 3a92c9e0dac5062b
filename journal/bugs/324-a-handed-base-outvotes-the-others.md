# Bug 324: Newcomers erase every bank's outer momentum

Status: open.

## How it showed

An independent tester of models of differences found it (differences 6).

## The cause

A handed base has a momentum of zeros, and counts towards the majority.

## The fix

In [an attempt](../handed-bases.patch), a handed base signed no tag. That patch also addressed bugs 327, 329, 330, 460 and 462, and their scripts passed.

An independent tester then found four wrong answers and a recoverable loss in it. A round of only newcomers gave banks different results, and one bank's wrong values could outvote four. The check of a handed file refused only once. A second `base` could overwrite one that a move had been sent from, and a recovery ignored part of its file. Those were worse than the bug, so the attempt was undone.

## The tests

CI has no test of its own for it yet.
