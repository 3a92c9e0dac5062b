# Bug 254: The care for variances spoils values that are just below zero

Status: mended.

**How it showed.** A value that was truly 0.6 error bounds below zero came back as far above it, which is beyond the tolerance. A light bank's small steps never took a bias from zero to below it.

**The cause.** The fix of [bug 240](240-a-buffers-variance-turns-negative.md) dropped the sign in every tensor that had had no negative value at this bank.

**A first fix** gave trained parameters the plain average, and raised the rest to a twentieth of their size. A value between one and two error bounds below zero could still be off by twice the tolerance.
No rule at the receiver can do better: one average does not tell it from a variance with noise, which gives NaN if it is negative.

| option | verdict |
| --- | --- |
| always the plain average | within the tolerance, but bug 240 returns |
| send the removed amount again | a true variance of zero gathers every round's noise, and ends up negative |
| plan every model with half the error, as those with `var` in a name are | exact, but a bit more for every value of every model, and no help to kits that are dealt |
| **raise only what no bank may send negative, and refuse when in doubt** | chosen |

**The fix.** `non_negative=` names such tensors. A bank refuses to send a negative value in one, so the true average has none, and raising it is within the error bound. Without that argument,
a tensor that the old rule would have raised is refused by name. `non_negative=()` takes the plain average. A tensor with `var` in its name needs neither, since its plan has room for the move.

**What it costs.** A program with a variance of another name, or a changing mask, stops once, until it says which it has.

**The tests** are in `python/tests/frameworks/test_near_zero.py`.
