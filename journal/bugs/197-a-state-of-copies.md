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

An independent check ran two banks as processes, with a restart. These passed: batch, weight and spectral normalization, an LSTM, a transformer layer, bfloat16, a frozen layer,
buffers that are complex, boolean, infinite or empty, a tie, a transposed tie, `torch.compile`, `DataParallel`, and a hook that only detaches.

**The fix refused an honest model at each restart:** one with a module whose `get_extra_state` returns a tensor that changes, such as a count of steps. That tensor is made anew for each
`state_dict()`. Before the fix, it was silently not restored. `SharedBase` now hands it to the module's `set_extra_state`, as `load_state_dict` does.
`test_the_extra_state_of_a_module_is_restored_and_stops_no_restart` fails without that. Extra state that is not a tensor is in no checkpoint, as before.
