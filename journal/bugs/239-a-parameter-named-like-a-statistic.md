# Bug 239: A parameter named like a running statistic is never averaged

Status: mended.

**How it showed.** Two banks with 1 and 5 in a shared parameter called `amount_moving_mean`, and weights of 3 and 1, kept 1 and 5, with no error. The right value is 2.

**The cause.** The end of a name made a tensor a running statistic.

**The fix.** The [model is asked](../roles.md), and only a buffer can be one.

**The tests** are in `python/tests/frameworks/test_buffers.py`.
