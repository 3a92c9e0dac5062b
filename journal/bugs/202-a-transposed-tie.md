# Bug 202: In Flower and FLARE, a private view of a shared tensor overwrote every average

Status: partly mended. If `initial` returns copies, a view other than a transpose is not noticed.

## How it showed

An independent tester of the clients found it, with an autoencoder whose private decoder was the transpose of its shared encoder. The site got its own old decoder
beside the average, and loading that wrote over the encoder. No site ever trained from an average, and there was no error.

## The cause

Two names counted as tied only if they had the same shape and strides.

## The fix

A task fails with `BadUpdate` if a private tensor of `initial` shares memory with a shared one. If `initial` returns copies, the check after training now
knows a transpose too. It does not know other views, such as a slice, so `initial` should return the `state_dict()` of a real model.

## The tests

`test_a_private_view_of_a_shared_tensor_is_refused`, in `python/tests/frameworks/test_tasks_keep_their_training.py`, fails without the fix. Neighbours in one flat buffer pass.

## What it cost

A model with such a view must take it in its forward pass, or share both tensors.

## The attack

An independent check ran the tester's case again, and the task is refused.

**The fix refused honest tensors that interleave without touching,** such as a matrix's last column and the others. It now compares the places of the values themselves.
`test_columns_of_one_matrix_are_not_taken_for_views_of_each_other` fails without that.

**With copies in `initial` and a private slice of a shared tensor, the bug remains.** In FLARE's simulator, two sites trained that slice from 0.3 and 0.9 where the average was 0.6, with no error.
The package then has only values to go by. Looking for a private tensor's values inside the shared ones was considered and not built: it would refuse honest models, since Adam's first
step gives every bias that starts at zero one of two values. `test_a_private_slice_of_a_shared_tensor_is_refused_if_initial_gives_copies` is expected to fail.
