# Bug 34: after a timeout the loop's base went backwards, with a false receipt

Status: mended.

## How it showed

After `exchange` timed out and `catch_up` loaded round 3, the next `exchange` sent nothing, returned round 1's receipt
and loaded round 1.

## What caused it

`Rounds` remembered where the last update had gone, even once the caller had a later base and so another update.

## The fix

It forgets any round that is not after the update's base.

## The test

`test_after_a_timeout_and_catching_up_the_base_does_not_go_backwards` in
`python/tests/frameworks/test_loop_holds_up.py`.

## What it cost

Nothing.

## The attack

An independent check read what the loop remembers across timeouts and `catch_up`, and found nothing. The test failed
with the fix taken out.
