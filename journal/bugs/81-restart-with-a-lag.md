# Bug 81: with `max_lag`, a restarted bank deadlocked the round

Status: mended.

## How it showed

A bank that restarted with a receipt got `Stale` in the next round, and waited for that round to publish. The round
needed this bank.

## What caused it

The loop checked every refusal against the round's manifest, while its lag still seemed to allow the update.

## The fix

After `Stale` the loop allows no lag, so it gives the update up at once and trains from the latest base. The client's
notes make that safe (bug 43).

## The test

`test_with_max_lag_a_restarted_program_does_not_wait_for_a_round_that_needs_it` in
`python/tests/frameworks/test_loop_holds_up.py`.

## What it cost

Nothing.

## The attack

An independent check read the fix, and found nothing. It did not run the test with the fix taken out.
