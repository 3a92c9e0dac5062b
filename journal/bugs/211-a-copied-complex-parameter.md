# Bug 211: A shared complex parameter that a hook copies is never averaged

Status: mended.

## How it showed

An independent check of the mend of [bug 208](208-a-complex-parameter.md) found it. A model's hook gave copies of its complex tensors in `state_dict()`. Two banks on a real cluster ended with 0.3 and 0.9 where 0.6 was right, and got no error.

## The cause

The check knew a complex parameter only by its memory, which a copy does not share.

## The fix

It also looks the name up in the tensor's module. Such a model is refused, as in bug 208.

That left a hook that both copies and renames the parameter. So a later mend turned the question round. If the model has any complex parameter, a shared complex tensor is refused
unless it is known to be something else: a buffer, by its name or its memory, or a module's extra state.

## The test

`test_a_complex_parameter_is_refused_though_a_hook_copies_it`, which failed before. The finder's cases are now refused.

`test_a_complex_parameter_is_refused_though_a_hook_copies_and_renames_it` fails without the later mend. So does `test_complex_buffers_pass_beside_a_private_complex_parameter`,
since an empty complex buffer used to be taken for an empty private parameter.

## What it cost

A complex buffer that a hook both copies and renames must be marked as private, if the model also has a complex parameter. A model with no complex parameter is not affected.

## The attack

These attacks came before the later mend, except for the last paragraph's.

An independent check tried only the case that is left, and with no cluster. With such a hook, `shared_tensors` left the parameter out and raised no error. It tried no mend.

Another showed that case on a real cluster: two banks ended with 0.3 and 0.9, and no error.
It found no harm in the fix. The finder's five hooks were refused. With `torch.compile`, `DataParallel`, activation checkpointing and a module that is used twice, a shared complex parameter was refused, and a complex buffer or a private parameter was not.

After the later mend, an independent check ran the renamed case again on a real cluster, and both banks were refused. A complex buffer in the base, beside a private complex parameter, was not.
