# Ask the model what each tensor is

**Problem.** A check with other people's models and bug reports found wrong results with default settings, and no error. A parameter called `amount_moving_mean` was
never averaged. FedAdam took a scaler's variance to -0.0033. A mask of -1e9 became -8. A restart put an old pretrained model over a new one. The package had guessed:
a name that ended in `moving_mean` was a statistic, a tensor of whole numbers a mask, and whatever was not shared was the head.

**Choice.** `_roles.py` asks the live model whether a tensor is trained, frozen or a buffer, and asks PEFT what its files call it. One guess from a name remains: a *buffer*
called exactly `running_mean` or `running_var` stays at the bank. Testing for PyTorch's class would miss the frozen batch normalization of torchvision, timm and DETR, and kits
already dealt lack those buffers.

## Constants

| option | verdict |
| --- | --- |
| keep buffers and frozen parameters exact, and average the rest | simplest, but a mask kept as an ordinary parameter, or in a plain dictionary, would get noise again (bug 223) |
| send differences | their average has the same noise |
| **while a tensor's average is within the error bound of its first values, each bank sends those plus all its own steps** | chosen, for every tensor, so no guess is left; it mends bug 228 |

A first design took the program's values for the first ones. A program that restores the average by itself is then also within the error bound, and would have sent its last step twice.
So the last update now has a sample of the first values. Steps are not sent again after a round that left the bank out, since FedAvg drops those too.

A constant beyond the bound was at first sent clipped. Since [bug 255](bugs/255-a-clipped-constant-is-loaded.md) it is refused.
`shared_tensors` leaves out masks of -1e4 or less, which would make a fitted bound useless. That is a guess from values, so `SharedBase` refuses to go on if one changes.

## Negative variances

No name or role says that a tensor is a variance. If a tensor has had no negative value at this bank, and the average has none beyond the error bound, the average's signs are
dropped. Clamping to zero was rejected, because some scalers divide with no epsilon. The cost is up to twice the error bound on a value that is truly just below zero, and in such a tensor no value gets below zero by steps that each stay within the error bound.
That broke the tolerance, so [bug 254](bugs/254-values-just-below-zero.md) replaced the rule.

## FedAdam

`FedAdam.layout` sees only arrays, and existing kits have room for buffers. So the room stays, and banks put -1 in the first value of its spread, which is otherwise a root.
`FedAdam.step` then gives the plain average in any program that fetches the round, with no list of buffers to keep in step.

## Half precision

Banks send the trained value plus what the type rounded off the float32 base. That base is the aggregate, so a restart needs no file. A row that only a bank with 30% of the
weight trains moved by 0.00586 in 20 rounds, against 0.00586 in float64 and 0 before. The remainder is limited to the rounding of the new value: unlimited, it takes a variance that
falls from 2 to 0.001 below zero.

## The frozen model

| option | verdict |
| --- | --- |
| save what has `requires_grad` | loses a teacher that is updated by hand, and a head that was frozen later |
| notice changes by PyTorch's version counter | misses writes through `.data`, which is how such teachers are updated |
| hash everything at each save | right, but it copies the model to the CPU in every round |
| **hash once; at each save compare the counter and a sum of the bits, on the device** | chosen |

On one core, half a gigabyte of bfloat16 takes 1.7 s to hash and 0.02 s to add up. A task of Flower or FLARE keeps nothing in memory, so each one hashes.

The wrong guess was that other frozen values always mean a newer release. A frozen random layer with no seed looks the same, and used to come back from the checkpoint.
So only a PEFT model in which most frozen values differ goes on. Anything else is refused by name, and up to 32 MiB of frozen tensors are kept once, so that they are not lost.

## Ranks

Every rank calls, the first talks to the cluster, and the others load what it loaded. They wait at the process group's store. A collective call would time out during a long round, and if
only one rank called, it would be matched with the others' gradients. This was run only with Gloo on CPUs.
