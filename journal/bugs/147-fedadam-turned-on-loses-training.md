# Bug 147: Turning FedAdam on threw away all training

Status: mended.

## How it showed

An independent tester of the clients found it. A federation trained with plain averages, and was then given a new shape with room for FedAdam.
The new programs said that they had carried the base over, but they had their initial weights, and the next round published those.

## The cause

`FedAdam.step` returns only the tensors for which the aggregate has Adam's state. An aggregate of the old shape has none, so the program kept its own values.

## The fix

The base is the aggregate's own tensors, with Adam's step laid over them. State that the aggregate lacks is made anew from that base,
and not from the program's initial weights. `SharedBase`, Flower and FLARE share this code.

A shape that turns FedAdam off still goes on from the last round's plain average, without Adam's last step. The new program does not know
Adam's settings, and that average has all the training of the round.

## The tests

In `python/tests/frameworks/test_loop_loses_nothing.py`:

- `test_turning_fedadam_on_keeps_the_training` fails without the fix.
- `test_turning_fedadam_off_goes_on_from_its_last_step` has the other direction.

## What it cost

With FedAdam, a bank makes a blank state each time that it loads a round. That was not timed.

## The attack

An independent check ran the tester's case again, and turned FedAdam on after an abandoned round. The training was kept. But a bank that had not called `refresh`
could not start the new program at all, which is [bug 167](167-fedadam-turned-on-is-not-heard-of.md).
