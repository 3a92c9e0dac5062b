# Bug 223: One round's noise removed an attention mask

Status: mended.

## How it showed

An independent tester of the clients found it, with the causal mask that minGPT and nanoGPT have: a floating-point buffer of zeros and ones, tested with `== 0`.
After one round with no training, none of 120 future positions was hidden, and the output had moved by 0.53. Every value was within the tolerance, and there was no error.

## The cause

Every floating-point buffer of a shared module is averaged, and the average was loaded with its noise. The zeros came back as about 1e-6.

## The fix

A bank keeps its untrained model's exact values of a shared tensor if all of these hold:

- It may be a constant. That is any buffer under `SharedBase`, and anywhere a tensor that has only whole numbers, and more than one. Flower and FLARE cannot tell buffers from parameters.
- The bank's own training has not changed it, by what the program has sent and by the last update in the state folder. Otherwise steps within the error bound would never add up.
- The whole average is within the error bound of those values. With FedAdam that is the plain average, before Adam's step.

## The tests

`test_constant_buffers_stay_exact_through_rounds_and_restarts` and `test_a_task_keeps_a_mask_exact`, in `python/tests/frameworks/test_constants.py`, fail without the fix.
Two more show that a tensor which any bank trains still gets the average. In the tester's case all 120 positions now stay hidden.

## What it cost

If a model has such a tensor, each start of a program, and each task of Flower or FLARE, decrypts the last update once more.
If only other banks train it, and the average moves by less than the error bound, this bank does not follow that move.

Other constants are averaged as before, within the tolerance: in Flower and FLARE one with fractions or with a single value, and one that the model gets only from `initial=`'s file.
A mask that has already taken noise is not repaired. [The guide](../../docs/bank-guide.md#what-is-shared) says how to keep a tensor out of the average.

## The attack

Not yet attacked.
