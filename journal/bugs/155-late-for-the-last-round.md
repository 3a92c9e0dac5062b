# Bug 155: With max_lag, a bank that was slow in the last round waited for ever

Status: mended.

## How it showed

An independent tester of the clients found it. Three banks called `run(train, until_round=3)` with `max_lag=1`, and one was still training when round 3 published.
It sent its update to round 4, which nobody else joined, and never loaded the final model (§B5). No data was lost.

## The cause

`run` allowed every update the whole of `max_lag`, whatever `until_round` was.

## The fix

It allows only as much lag as lets the update into that round. A bank that has missed the round is left out, loads the latest base and returns.
The simulation's banks have no `until_round`, so they did not change.

## The tests

`test_a_late_update_goes_to_the_last_round_and_to_none_after_it` in `python/tests/frameworks/test_torch.py`. Without the fix the bank ended at round 4.

## What it cost

If the other banks go on beyond this bank's `until_round`, they do so without its last late update.

## The attack

An independent check reran the first tester's case, in which all three banks now return. By reading, it followed a last round that closes during the upload,
one that is abandoned, and a restore. It found nothing. Flower and FLARE have no `until_round`, and a task does not wait for the round that it submits to.
