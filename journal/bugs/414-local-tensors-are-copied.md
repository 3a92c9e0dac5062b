# Bug 414: `submit` copies all local tensors, as float32

Status: fixed.

## How it showed

An independent tester of model files found it (files 21). A frozen backbone of 400 MB made the peak memory grow by 809 MB.

## The cause

They were all turned into arrays before the command began.

## The fix

Floating-point ones are served by ranges, as the shared ones are. The peak then grows by 2 MB.

## The tests

The tester's script passes. `test_a_local_tensor_is_not_copied`.

## What it cost

Nothing that was noticed.
