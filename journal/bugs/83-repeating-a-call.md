# Bug 83: `quantiles` and `moments` could not be repeated after an error

Status: mended.

## How it showed

The same call then asked its first question in a later round, and got `MixedQuestions`.

## What caused it

`Statistics.round` had advanced with each round of the call.

## The fix

`quantiles` goes back to its first round on any exception, and reads the answers that it already has again. `moments`
now takes one round.

## The test

`test_a_call_of_several_rounds_can_be_repeated_after_an_error` in `python/tests/test_statistics_hold_up.py`.

## What it cost

Nothing. The cluster must still keep the call's first round.

## The attack

An independent check read the fix and ran its test, and found nothing. It did not take the fix out.
