# Bug 243: In bfloat16 a lighter bank's training is lost

Status: mended.

**How it showed.** A bank with 30% of the weight moved an embedding row by 0.001 in each of 20 rounds. The row should have moved by 0.00586, and did not move.

**The cause.** Each average was rounded into the model, and the remainder dropped.

**The fix.** The [base stays in float32](../roles.md#half-precision).

**The tests** are in `python/tests/frameworks/test_half_precision.py`.
