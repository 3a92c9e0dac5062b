# Bug 84: FedAdam with `clip=True` stopped for good at the bound

Status: mended.

## How it showed

Every bank's update was refused with `"fedadam/start/base" has 8.01`.

## What caused it

The loop clipped only the base, and not Adam's copy of it, which every bank computes alike.

## The fix

The loop no longer clips. It passes `clip` to `submit`, which clips the whole update.

## The test

`test_with_clip_fedadam_goes_on_when_a_weight_reaches_the_bound` in `python/tests/frameworks/test_loop_holds_up.py`.

## What it cost

Nothing.

## The attack

An independent check read the fix and ran its test, and found nothing. It did not take the fix out.
