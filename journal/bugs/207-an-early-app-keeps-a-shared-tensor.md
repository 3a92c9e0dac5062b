# Bug 207: An app of the new shape that started early took an added tensor for private

Status: mended.

## How it showed

An independent check of the fix of [bug 187](187-the-open-round-after-a-reshape.md) found it, on a real SuperLink. An operator added a tensor to the model, and the banks started
their new Flower app while the first round, of the old shape, was still open. It completed that round, and then every task failed with `CheckpointError`.
A bank that already had a checkpoint got that error at once, with the advice to pass `restore_head=False`, which would have set its trained head aside. FLARE has the same code.

## The cause

Since that fix a task takes the open round's shape. Whatever is not in the shape is private, so the added tensor was saved with the head, or looked for there.

## The fix

A task fails with `BadUpdate`, before it reads or writes its checkpoint, if `shared=` names a tensor that the newest shape has and the open round lacks.

## The tests

Both cases of `test_a_task_that_comes_early_takes_no_added_tensor_for_private`, in `python/tests/frameworks/test_open_round_keeps_its_shape.py`, fail without the fix.

## What it cost

An old app that has such a tensor as a private one, under a wide `shared=` such as `"*"`, must narrow that to complete the open round.
An app with no `shared=` is not checked. It can share an added tensor only if the dealt model had it and a shape in between dropped it.

## The attack

An independent check ran the first case again on a real SuperLink, and it passes. Both tests fail with the check taken out.
It then ran nine sequences of shapes and apps, with each task as a process of its own. Among them were wrapped names, two new shapes at once, a shape that was taken back, and `shared="*"`.
The only honest app that was newly refused is the one under "What it cost", and it completed the round with a narrower `shared=`. The fix changed no existing test.

Two cases still end in `CheckpointError`, with nothing sent and the checkpoint as it was:

- A new app that comes early and also lacks `shared=`. It cannot be told from an old app in which that tensor is private. If the bank has a checkpoint, it goes on with its head once the old round is over and `shared=` is given.
  If this was its first task, it completes the old round, and then needs `restore_head=False`.
- A new shape that shares a tensor which the checkpoint has as a private one. That does not come from this fix, or from that of bug 187.

A later check judged, by reading, that neither breaks a promise. No training is lost without that error, and the old checkpoint is kept.
[The guide](../../docs/models.md#a-new-shape) says to start the new app once its round is open, and with `shared=`. It also names the second case.
