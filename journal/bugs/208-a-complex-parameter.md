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
