# Bug 477: `Statistics` rounds long decimals

Status: fixed.

**Found by** following an independent tester's lead.

**How it showed.** A column of `Decimal`, as a database gives it, was counted in the wrong bins of a histogram if its values had more digits than a float. Its deviation was wrong too.

**The cause.** The fix of [bug 199](199-long-whole-numbers.md) kept only integers exact.

**The fix.** A decimal stays exact if it is at least 2^53, or if its float does not print as the same number. Beside such values, a float counts as the decimal that it prints as, so 0.1 and `Decimal("0.1")` are still one edge.

**The test** is `test_long_decimals_are_not_rounded`.

**What it cost.** Each decimal is looked at in Python, and such a column is sorted there.
