# Bug 203: A FLARE script that sent only its base lost its head in every round

Status: mended.

## How it showed

An independent tester of the clients found it. A script trained base and head, and sent only the base, as is usual with FLARE's own FedAvg. Each task then gave it
the untrained head, which it loaded over its own. There was no error. Flower's mod has the same code.

## The cause

A private tensor that did not come back was taken to be frozen, and was saved as it had been given.

## The fix

The task fails with `BadUpdate`, before it saves or sends anything, if the result lacks a private tensor that can be learned. The message says to return it, or to leave it out of `initial`.

Handing such a script no head would have kept it running, but its head would then be in no checkpoint, and lost at the next restart.

## The tests

`test_a_result_without_the_head_is_refused`, in `python/tests/frameworks/test_tasks_keep_their_training.py`, fails without the fix.
One step of `test_a_frozen_tensor_is_not_taken_for_tied_to_the_one_that_training_returns` relied on leaving a frozen tensor out, and now returns it unchanged.

## What it cost

A script that leaves frozen tensors out of its result, while `initial` has them, must change. The package cannot tell it from one that trains them.

## The attack

An independent check ran the tester's case again, and the task is refused. It also [checked the changed test](../checked-tests/a-result-without-the-head.md).

A complex head that was not returned still passed, since it did not count as learned. It does now, and `test_a_result_without_a_complex_head_is_refused` fails without that.

A bank whose checkpoint already has a frozen tensor must return that tensor. If it leaves it out of `initial` instead, it gets `CheckpointError`, since the checkpoint is then of another model.
The guide now says so.
