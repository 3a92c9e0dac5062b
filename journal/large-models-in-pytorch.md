# Large models in PyTorch: memory, ranks, the Trainer and metrics

**Problem.** `SharedBase` peaked at 2.7 GB for a bfloat16 model of 0.2 GB, refused FSDP2, and needed a second model and the whole roster to report a loss.
Only the chosen designs were built. The verdicts on the others are arguments, and not measurements.

## Memory

A bank held five float32 copies: the first values, the base, the update, the last update's bytes and the average.

| option | verdict |
| --- | --- |
| a lean path for large models, which submits the live tensors and fetches into them | least work for the processor. But it loses what bfloat16 rounds off, and the last update that an abandoned round needs, and every rule would exist twice |
| one whole tensor at a time | an embedding can be a quarter of a billion parameters, which is 1 GB in float32 before any temporary |
| mapped files | plaintext on the disk |
| **the same rules, a block at a time, on copies that are encrypted on disk** | chosen. A base of up to 2^24 values stays in memory, and runs the same code |

That adds the `cryptography` package. The executable could encrypt instead, but a call costs 30 ms, and the command asks for blocks in any order.
144 of the training tests were run once with every base forced onto the disk, and passed.

| bfloat16 parameters, a quarter of them in one tensor | memory beyond the model, with the command's | an exchange |
| --- | --- | --- |
| 25 million | 0.28 GB | 6 to 10 s |
| 100 million | 0.35 GB, against 2.7 GB before | 10 to 14 s |
| 200 million | 0.40 GB | 33 to 72 s |

These are from `benchmarks/training/exchange.py`. The machine was overloaded, most of all for the first and last rows, so the times say little. A billion was [run later](large-race.md).
In a profile at 100 million, about half of an exchange waited for the command, and the largest part of the rest was reading and writing the files.
The benchmark's check first allowed one round's noise in every round, and failed by one step of bfloat16. The float32 base keeps earlier rounds' noise too.

With an adapter of 150,000 values beside 1 GB of frozen bfloat16, an exchange took 0.18 to 0.30 s, and a program's first 0.43 and 0.49 s (`benchmarks/training/exchange.py 500 --lora`, two runs of eight rounds).
That was on four cores of a busy AMD EPYC, shared with the three nodes. An earlier run, while tests were starting on the same cores, took 0.25 to 0.76 s. The checkpoint has 5 kB.
Most of the gain from 25 s came [earlier](roles.md#the-frozen-model).

## Ranks

The first rank runs all the rules. When it needs a sharded tensor, it tells the others to gather that one, and it sends them each tensor to load. So the rules do not know about ranks,
and DDP uses the same messages. Having each rank encrypt its own shard would use all their processors, but a ciphertext would span ranks, and each would need the kit.
On a CPU, Accelerate wraps a model in DDP, so one test applies `fully_shard` by hand. Another makes Accelerate heed the Trainer's `fsdp=` there, with PEFT, activation checkpointing and a resume, and found no fault. Nothing was run on a GPU.

## The Trainer

The exchange happens when the Trainer logs, since only then does it tell its loss, and that is before it evaluates or saves. The round is noted in its log history, which every checkpoint has.
The default weight is the number of examples. It is not moved into the bank's allowed range, because the bank would have to take that range from one node's word.

## Metrics

An update's values have a bound and an absolute error, and a metric may be 1e-5 or 1e12. Splitting it into digits gains nothing, since the first digit's error dominates the average.
So it is sent at 32 scales, four times apart, and clipped where it does not fit. The reader narrows an interval from coarse to fine, and stops where a scale disagrees.
A row of signs from a hash of the names shows whether all banks sent the same metrics. That is 512 values. Only models that ask have them, since any other program would have to fill them too.

## Models of differences

A loop sends float32 weights, with what bfloat16 rounded off, so the client's subtraction gives the true move. It skips the care for unmoved tensors and the comparison of starts,
which the format and the client now do. It checks each move against the step bound itself, since a diverged head must not be saved.

Four banks fine-tuned all of distilgpt2 with default settings, for three rounds of five AdamW steps at 5e-5 (`benchmarks/training/fine_tuning.py`). The held-out loss began at 4.4189.

| seed | differences | float64 |
| --- | --- | --- |
| 0 | 4.0834 | 4.0832 |
| 1 | 4.0977 | 4.0979 |

That is well within the spread of the seeds, although the noise was a third to a half of a typical move, and drew its warning. So the example takes a tight step bound.
An exchange took 17 to 27 s, with all four banks in one process, and they and the nodes on four cores. Plain averaging took 2 to 3 s.
The example's first version trained its heads at the base's rate, and three of four banks stayed at chance. With a rate of their own, they sort 56% to 73% of unseen requests rightly, into three or four topics.
