# Bug 29: F64 updates miss the tolerance

Status: mended.

## How it showed

With a bound of 16,000 and a tolerance of 1e-3, an average was off by 1.13e-3.

## The cause

An update is rounded to float32 before it is encrypted, and the plan allowed only for the rounding of the result.

## The fix

The planner leaves room for both, and so does the check of a plan. F16 and BF16 are widened exactly.

## The tests

`TestFloat64UpdatesKeepTheTolerance` and `TestNoPlanErrsByMoreThanItsToleranceOrThePromise`.

## What it cost

The default plan is unchanged. The finest take less weight: at a bound of 8 and a tolerance of 1e-6, `standard` takes 42 million, where it
took over 50.

## The attack

By reading only: bounds at and between powers of two, and the check of a plan from outside. Nothing was found.
