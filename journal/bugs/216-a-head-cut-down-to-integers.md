# Bug 216: A saved head was cut down to the untrained model's type

Status: mended.

## How it showed

An independent tester of the clients suspected it from the code. On a real cluster, `initial` then gave the head as `np.array([0, 0])`, and training returned 0.75 and 1.5.
The next task, of the kind that Flower and FLARE share, got 0 and 1, with no error. `SharedBase` too loaded such a head without complaint after a restart, into a buffer that began as `torch.tensor(0)`.

## The cause

The head is saved in the type that training gave it. It was loaded into the untrained model's type, and only its names and shapes were checked.

## The fix

Loading fails with `CheckpointError` if that type cannot hold the saved values: a fraction in an integer, a number beyond the type's range, or an imaginary part in a real number.
The checkpoint stays as it is, so once the untrained model has the right type, the trained head comes back whole.
Handing over the head in its saved type would not be enough, since `load_state_dict` would cut it down in the script.

A narrower floating-point type may still round the head, as it does the base.

## The tests

`test_a_task_does_not_cut_the_head_down_to_the_type_in_initial` and `test_a_restart_does_not_cut_down_a_buffer_that_began_as_an_integer`,
in `python/tests/frameworks/test_type_of_the_head.py`, fail without the fix. A third shows that whole numbers and rounding pass.

## What it cost

Such a program now stops at its second task, or when it is started again, until its model has the right type.

## The attack

An independent check restarted `SharedBase` on a real cluster with GPT-2, Llama in bfloat16, BERT, LoRA, Opacus and batch normalization, and then ran tasks from those checkpoints.
It also restored heads with boolean and complex tensors, and heads that had been saved in float64, float16 and bfloat16. None was refused.
