# Bug 505: Now and then a node takes 640 MiB more from its start

Status: fixed.

## How it showed

In [timed runs](../cost-of-the-later-fixes.md), a node's peak was 850 MB in place of 185, or 985 in place of 325.

## The cause

A node allocates a ballast that it never touches. If Go had freed some memory by then, the ballast could begin on those pages, and Go then cleared all of it.

## The fix

The ballast comes in parts of 1 MiB, so only those on used pages are cleared. That costs nothing.

## The test

`TestTheBallastTakesNoMemoryThoughTheHeapWasUsedBefore`.
