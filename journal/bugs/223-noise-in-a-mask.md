# Bug 223: One round's noise removed an attention mask

Status: mended. The fix caused [bug 228](228-small-moves-never-add-up.md), which is open.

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

An independent check ran the tester's case again, and a mask in FLARE's simulator. Both stayed exact. With GPT-2, Llama, BERT, LoRA, Opacus and batch normalization, each with and without FedAdam,
two banks on a real cluster had the same base after every round. It found two faults, and mended them. Their tests are in the same file, and each fails without its mend.

- **A new shape with a finer tolerance still removed the mask.** The last round of the old shape was judged by the new shape's error bound, and its noise was loaded.
  A bank now takes the bound of the round that it loads, which costs one local command in each round. Test: `test_a_mask_stays_exact_when_the_next_round_has_a_finer_tolerance`.
- **FedAdam's state went on stepping under a tensor that was kept exact.** When such a tensor was first trained, by 1e-6 in the tenth round, it jumped by 0.1 with `lr=0.3`.
  Its state now stays as at the start, and the move was 0.002, which is one step from one round's noise. Test: `test_adam_gathers_no_steps_for_a_tensor_while_it_is_kept_exact`.

**Banks can now hold slightly different bases,** if one keeps a tensor exact and another loads its average. That was seen when only one bank trained the tensor by tiny steps, and when only one bank's model made the buffer that `initial=`'s file has.
Without FedAdam they differed by less than the error bound, which was 1e-5. With it they differed for one round by Adam's step: 6e-5 with the default `lr`, and 0.002 with `lr=0.3`.

**A second check** tried to break those two mends by reading them and running their tests, and found no fault. With weights of 99 and 1 it found that the difference between the banks
can last, and that real moves can be lost. That is [bug 228](228-small-moves-never-add-up.md), which also says why this fix stays.
Noise alone did not come to the bound: among 2 million values of a mask, in each of three rounds, the largest was 0.87 of it.
