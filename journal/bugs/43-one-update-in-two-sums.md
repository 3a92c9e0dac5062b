# Bug 43: one update entered two sums, through a lying node, a kill or Ctrl-C

Status: mended.

## How it showed

With `max_lag=1`, a node that named an old round as open had banks send their last update again, and so did one kill.
With no lag, so did Ctrl-C while the average was being loaded.

## What caused it

The loop remembered only in memory where it had sent an update, and did not tell the client its true base.
`Member.adopt` took the new round's number before the model had its base.

## The fix

The loop passes the true base and the lag apart, and submits to no round at or below the base. The client notes each
claim on its disk before it signs, and lets no update follow a round that may have another from the same base. That is
the only record; the loop keeps none of its own. `adopt` takes the round's number only once the model is loaded.

## The test

The tests with `killed_program`, `without_the_victim` and `interrupted` in
`python/tests/frameworks/test_loop_holds_up.py`, `python/tests/test_trust.py`, and those that begin with `TestALag` in
`client`.

## What it cost

One small synced file for each round.

## The attack

An independent check read the loop together with the client's claims and offers, and found no way to a second sum.
Ctrl-C in the moment between loading the average and returning makes a repeated call send that average untrained. That
is no second sum of an update, but other banks could guess the values.
