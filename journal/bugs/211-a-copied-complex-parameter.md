# Bug 211: A shared complex parameter that a hook copies is never averaged

Status: partly mended. A hook that both copies and renames the parameter gets past the check.

## How it showed

An independent check of the mend of [bug 208](208-a-complex-parameter.md) found it. A model's hook gave copies of its complex tensors in `state_dict()`. Two banks on a real cluster ended with 0.3 and 0.9 where 0.6 was right, and got no error.

## The cause

The check knew a complex parameter only by its memory, which a copy does not share.

## The fix

It also looks the name up in the tensor's module. Such a model is refused, as in bug 208. A hook that both copies and renames the parameter still gets past it.

## The test

`test_a_complex_parameter_is_refused_though_a_hook_copies_it`, which failed before. The finder's cases are now refused.

## What it cost

Nothing.

## The attack

An independent check tried only the case that is left, and with no cluster. With such a hook, `shared_tensors` left the parameter out and raised no error. It tried no mend.

Another showed that case on a real cluster: two banks ended with 0.3 and 0.9, and no error. `test_a_complex_parameter_is_refused_though_a_hook_copies_and_renames_it` is expected to fail.
It found no harm in the fix. The finder's five hooks were refused. With `torch.compile`, `DataParallel`, activation checkpointing and a module that is used twice, a shared complex parameter was refused, and a complex buffer or a private parameter was not.
