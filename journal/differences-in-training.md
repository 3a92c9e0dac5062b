# Differences in real training

**Problem.** [The format](differences-format.md) was judged in a simulation and on [one small model](large-models-in-pytorch.md#models-of-differences). Its noise can be as large as a fine-tuning step,
so only real training can show whether that matters. Everything here went through a real cluster.

## Pretrained models

Four banks of equal weight took three rounds of five AdamW steps at 5e-5 (`benchmarks/training/fine_tuning.py`). The table has the held-out loss for seeds 0 and 1.

| model | at the start | float64 | default settings, 16 bits each way | `--bits 8`, each way | its step bound |
| --- | --- | --- | --- | --- | --- |
| GPT-2 | 3.9644 | 3.6056, 3.6016 | 3.6058, 3.6016 | 3.6056, 3.6015 | 0.0005 |
| T5-small | 6.5573 | 6.0189, 5.9947 | 6.0183, 5.9946 | 6.0185, 5.9947 | 0.002 |

Each is within a twentieth of the gap between the seeds. The default settings draw a warning: for T5 the noise may be 5e-5, and a typical move is 7e-5. Longer training was not run.

**A wrong guess.** Five steps at 5e-5 should move no weight by 0.0005, but T5 was refused at that bound, for moves of 0.0015 and 0.0019.
AdamW's weight decay is in proportion to the weight, and T5's embedding has weights of several hundred. The refusal named the bound that would do.

## The fraud example

`make example-fraud ARGS=--differences`: ten banks of 362 to 36,263 rows, 20 rounds, three seeds and the default step bound.

| | precision-recall area within a bank | log loss |
| --- | --- | --- |
| averaged in float64 | 0.298 ± 0.018 | 0.271 ± 0.011 |
| differences | 0.297 ± 0.018 | 0.271 ± 0.012 |
| the second minus the first, seed by seed | -0.001 ± 0.001 | 0.000 ± 0.000 |

## A thousand rounds

`benchmarks/training/drift.py` has three banks make new random moves in each round. After 1,000 rounds all three had the same bytes. None of these had changed by a bit:
a mask of 1,024 values, 2,064 values in unused embedding rows of 16, and 2,920 pruned zeros.
The trained values were up to 2.3e-3 from the float64 sum of all the moves. The tolerance is that of one round, and the rounds' errors add up as a random walk.

## Harrowgate

`workloads/harrowgate-differences.toml` was run at full size for three rounds, with no stragglers or faults, and again with one line changed. All three passed every check, at a tolerance of 1e-3.

| kind | upload, MB | first download | later downloads | largest error |
| --- | --- | --- | --- | --- |
| differences, step bound 0.5 | 13.48 | 12.20 | 12.20 | 3.2e-5 |
| differences, step bound 1/32 | 11.01 | 9.72 | 9.72 | 3.2e-5 |
| whole weights, bound 8 | 15.64 | 10.01 | 5.01 | 2.6e-4 |

Whole weights move 20.6 MB a round in all, and differences 25.7 MB at their default. An average of 300 moves is far smaller than the step bound, and only low bits gain from that.
With a tight step bound the two kinds are level, and differences have the smaller upload. They also cost a few banks a snapshot now and then, which is not counted here.
