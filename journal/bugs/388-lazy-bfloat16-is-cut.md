# Bug 388: A bfloat16 `LazyTensor` cuts values towards zero

Status: fixed.

## How it showed

An independent tester of model files found it (files 13). Master weights in float32 came back with a mean error of -1.9e-3.

## The cause

The low 16 bits were shifted away.

## The fix

Values are rounded to the nearest, and ties to even. The mean error is then -1.4e-6.

## The tests

The tester's script passes. `test_a_lazy_bfloat16_tensor_is_rounded_to_the_nearest`.

## What it cost

Nothing that was noticed.
