# Bug 28: The default tolerance exceeds 1e-3 for a bound above 800

Status: mended.

## How it showed

With a bound of 10,000 and no tolerance, an average was off by 0.009.

## The cause

The default grew with the bound without limit, and any stated tolerance was taken.

## The fix

The default stops at 1e-3. No plan for an average may err by more, whatever tolerance is stated, and a plan from outside is checked for
that.

## The tests

`TestNoPlanErrsByMoreThanItsToleranceOrThePromise` and `TestWithNoToleranceGivenEveryBoundKeepsPromiseSix`.

## What it cost

A bound of 16,384 or more is refused, and bounds above 800 take less weight: 1.9 billion at 4,000 in `compact`. Scale such values down. Earlier
keys with a larger error are refused.

## The attack

By reading only: stated and default tolerances, plans from outside, summed models, and plans that a rotation derives. Each goes through the one function that has the limit. Nothing was found.
