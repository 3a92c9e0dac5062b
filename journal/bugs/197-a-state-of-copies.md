# Bug 197: `SharedBase` loaded nothing into a model whose `state_dict()` gives copies

Status: mended.

## How it showed

An independent tester of the clients found it, with PyTorch's `FullyShardedDataParallel` and with a hook that clones the state. No average ever reached the model.
After a restart the saved head did not either, and an untrained one was saved over it. There was no error.

## The cause

`SharedBase` writes into the tensors that `state_dict()` returns, and took them for the model's own.

## The fix

After each load it reads the model's state again. If a tensor does not have what was written, it raises `BadRequest`. After a restart that comes before any head is saved
or any update is sent. A new program may train and submit in the first round, from the initial weights that it was made with, and stops when it loads that round.

Such models are refused, and not made to work. A copy of a tensor that the load does not change, as in a frozen layer, stops nothing.

## The tests

`test_a_load_that_does_not_reach_the_model_stops_the_program`, in `python/tests/frameworks/test_state_of_copies.py`, fails without the fix.

## What it cost

Each load calls `state_dict()` once more.

## The attack
