# Bug 301: A trained `log_var` cannot leave zero by small steps

Status: mended. It was never released.

**How it showed.** A parameter of that name began at 0, and each round moved it down by less than the error bound, which for differences is near 1e-3 by default. It was raised to 0 again every time.
With an outer optimizer, any name of a variance had seven times that limit, which is beyond the tolerance.

**The fix.** A name with `log_` in its last part is not raised. For the others the limit is the error bound, since the outer optimizer does not step them.

**The test** is `TestOnlyNoiseIsTakenOffAVariance`.
