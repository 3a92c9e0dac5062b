# Bug 240: Noise or FedAdam makes a scaler's variance negative

Status: mended.

**How it showed.** With FedAdam, a buffer that moved from 0.05 towards 0.0025 overshot to -0.0033 in round 5, and the model gave NaN. Without it, noise does the same to a variance near zero.

**The cause.** FedAdam stepped every tensor, and the average was loaded as it came.

**The fix.** Buffers get the plain average, and [noise does not change their sign](../roles.md#negative-variances).

**The tests** are in `python/tests/frameworks/test_buffers.py`.
