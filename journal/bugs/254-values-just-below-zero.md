# Bug 254: The care for variances spoils values that are just below zero

Status: partly mended.

**How it showed.** A value that was truly 0.6 error bounds below zero came back as far above it, which is beyond the tolerance. A light bank's small steps never took a bias from zero to below it.

**The cause.** The fix of [bug 240](240-a-buffers-variance-turns-negative.md) dropped the sign in every tensor that had had no negative value at this bank.

**The fix.** A parameter that gets gradients has the plain average. In a buffer or a frozen parameter, such a value becomes a twentieth of its size. That is still above zero, and a plan leaves that much of the tolerance unused.

**What remains.** It concerns a buffer, a frozen parameter, or any tensor of a dictionary that does not say which are buffers, if it has had no negative value at this bank.
If the true value is between one and two error bounds below zero, and the noise lifts it to within one, it is off by its own size: at most about twice the tolerance.
And other banks' steps of less than the error bound do not cross zero. One average cannot tell either from a variance with noise, which gives NaN if it is negative.
Sending the removed amount again was rejected: a true variance of zero would then gather every round's noise, and end up negative.

**The tests** are in `python/tests/frameworks/test_near_zero.py`. One is an expected failure.
