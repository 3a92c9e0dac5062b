# Bug 208: A complex parameter that was marked as shared was never averaged

Status: mended.

## How it showed

An independent tester of the clients saw it in the code, and an independent check ran it. Two banks trained a module with a complex parameter, marked as shared, in steps of 0.1 and 0.3.
After three rounds they had 0.3 and 0.9, with no error. With a real parameter both had 0.6.

## The cause

`SharedBase` and `shared_tensors` left out of the base whatever was not floating-point. That was meant for counters.

## The fix

Both raise `BadUpdate` for a complex parameter that is marked as shared. A complex buffer, such as a table of rotations, stays at the bank as before.

## The tests

`test_a_complex_parameter_that_is_marked_as_shared_is_refused`, in `python/tests/frameworks/test_complex_parameters.py`, fails without the fix.

## What it cost

Such a parameter, even a frozen one, must be marked as private or kept as real numbers.

## The attack

An independent check ran ten models at two banks, each a process, with a restart. The first case is refused, and so is a frozen complex parameter.
Complex buffers, a private complex64 parameter and extra state all worked. A private complex128 tensor stops the program at its first save, since safetensors has no such type.

**It found one way round.** If a hook detaches the tensors of `state_dict()`, none of them is a `Parameter`, and the banks again ended with 0.3 and 0.9.
The check now looks for the tensor among the model's own parameters. `test_a_complex_parameter_is_refused_though_a_hook_detaches_the_state` fails without that.

The same change made every private complex tensor count as part of the head ([bug 203](203-a-result-without-the-head.md)), even a constant buffer.
So a program now gets `CheckpointError` if such a buffer has a new size, or if it is all that is private and the checkpoint is lost. Both went on before. A buffer of real numbers has always been treated so.
Register it with `persistent=False` from the start to keep it out of the checkpoint.

Another independent check attacked that mend with 13 models and hooks. A detached parameter is refused if it is frozen, tied, transposed, parametrized or inside `DataParallel`. A buffer and a private parameter still pass.
An empty complex buffer is wrongly refused if the model also has an empty private complex parameter.

**At 3fffaca0 it found another way round:** a hook that copies the complex tensors, and no others. Two banks on a real cluster ended with 0.3 and 0.9, and no error.
If the hook uses `copy.deepcopy`, the code before that mend had refused the model. A hook that copies every tensor is refused at the first load ([bug 197](197-a-state-of-copies.md)).
That is [bug 211](211-a-copied-complex-parameter.md), whose mend also lets the empty buffer pass.
