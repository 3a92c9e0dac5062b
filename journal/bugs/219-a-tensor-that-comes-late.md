# Bug 219: `SharedBase` neither saved nor averaged a tensor that the model gained later

Status: mended.

## How it showed

An independent tester of the clients found it, with a buffer that is `None` until the first training fills it, and a layer that `after_round` adds.
In the head, such a tensor was in no checkpoint, and a restart lost it. In a shared module, two banks ended with 0.3 and 0.6 where 0.45 was right. There was no error.
A private name that was tied to a shared one at first, and later got a parameter of its own, was overwritten with each average.

## The cause

`SharedBase` sorts the tensors into shared and private ones when it is made, and never compared those lists with the model again.

## The fix

`exchange` and `save` raise `BadUpdate`, before they save or send anything, if the model has gained a tensor, or if names that were tied now have different values. Flower and FLARE already refused both.
Saving the new tensor instead would not do, since a model that is started again has no place to load it into.

## The tests

Both tests in `python/tests/frameworks/test_model_changes.py` fail without the fix. The tester's case is now refused.

## What it cost

A model must have all its tensors before `SharedBase` is made. A cache that comes later must be registered with `persistent=False`.

## The attack

An independent check ran the tester's case again, and it is refused. On a real cluster, it then changed a model with tied buffers after `SharedBase` was made: to three other floating-point types,
with `torch.compile` and `DataParallel`, with `load_state_dict(assign=True)`, and with a cache that is not persistent. None was refused. Nor were GPT-2, Llama and BERT with tied embeddings, LoRA, or a model that Opacus wraps.
