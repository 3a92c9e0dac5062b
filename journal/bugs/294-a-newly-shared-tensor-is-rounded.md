# Bug 294: A fetch into a 16-bit model rounds a float32 tensor that has become shared

Status: mended. It was never released.

## The cause

`fetch(into=)` asks for 16-bit averages if the model has that type. It left the local tensors out of that judgement, by the layout that the `Bank` had last heard of.
If a new shape had since made one of them shared, its average came in 16 bits too: 7.002 became 7.0039, in a float32 tensor.

## The fix

It asks for 16 bits only if `into` has every local tensor, and all of its floating-point tensors have that type. Other models get float32, and round it themselves.

## The tests

`test_a_tensor_that_has_become_shared_is_not_rounded_to_the_type_of_the_others` fails without the fix.

## What is left

A fetch that was cut short did not make such a tensor void: [bug 302](302-a-newly-shared-tensor-is-not-voided.md).
