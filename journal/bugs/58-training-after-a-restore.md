# Bug 58: after a restore, training could never start again

Status: mended.

## How it showed

`run`, and every task of Flower or FLARE, waited for ever with `the latest round is unknown until a new one publishes`.

## What caused it

A restored cluster names no latest round until it has published one. The loops asked for the latest round before they
trained, so nobody submitted.

## The fix

The loops then load the backup's last round. The client allows that only if an operator has signed that every later
round that the bank has fetched is lost (`fetch --restored`). A bank whose last update is later trains on from that, so
that it repeats no lost round (bug 54).

## The test

`test_programs_that_start_after_a_restore_train_on_from_the_backups_last_round` in
`python/tests/frameworks/test_loop_holds_up.py`, and the test with `restore` in `python/tests/test_trust.py`.

## What it cost

One more call for the status whenever a loop asks for the latest round.

## The attack

An independent check took the fix out, and the test failed. It restored a cluster under a running loop, and under tasks
whose server named a lost round, and none waited for ever. A test now does the like with an override (bug 54).
