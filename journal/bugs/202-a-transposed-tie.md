# Bug 202: In Flower and FLARE, a private view of a shared tensor overwrote every average

Status: mended.

## How it showed

An independent tester of the clients found it, with an autoencoder whose private decoder was the transpose of its shared encoder. The site got its own old decoder
beside the average, and loading that wrote over the encoder. No site ever trained from an average, and there was no error.

## The cause

Two names counted as tied only if they had the same shape and strides.

## The fix

A task fails with `BadUpdate` if a private tensor of `initial` lies in the same stretch of memory as a shared one. If `initial` returns copies, the check after training now
knows a transpose too. It does not know other views, such as a slice, so `initial` should return the `state_dict()` of a real model.

## The tests

`test_a_private_view_of_a_shared_tensor_is_refused`, in `python/tests/frameworks/test_tasks_keep_their_training.py`, fails without the fix. Neighbours in one flat buffer pass.

## What it cost

Tensors that interleave without touching, such as two blocks of columns of one matrix, are refused as well, until `initial` returns copies of them.

## The attack
