# Boosted trees

## The problem

Most fraud models are boosted trees, and the product had only an example. On generated card fraud its precision-recall
area was 0.106, against XGBoost's 0.176, and 100 trees took 606 sums and 505 s. XGBoost has removed its own federated
plugin. The targets were an area within 0.01 of pooled XGBoost, half the time of FLARE's unencrypted XGBoost, and 500 trees
at 30 banks in five minutes. [Jobs](jobs-of-trees.md) and [privacy](what-histograms-show.md) have entries of their own.

Figures are from three cores of a busy machine, unless they say otherwise.

## One sum for each tree

Level by level, a tree of depth 6 needs six sums in a row. The trainer instead starts a tree in every step, so that a sum
has one level of each of six trees, and the leaves of a seventh. A new tree's gradients include the unfinished trees as far
as they have grown. Its leaves are fitted six steps later, on the true gradients. So 100 trees take 118 rounds: 2 for the
roll call, 9 for the weights and the bins, 106 steps and a farewell.

The schedule is fixed, so a checkpoint needs no gradients. They are worked out again from each node's first value.

These are mean areas over five seeds of the prototype's generated cards, with 240,000 rows:

| XGBoost | with `min_child_weight=10` | level by level, no noise | pipelined, no noise | pipelined, with noise |
| --- | --- | --- | --- | --- |
| 0.1976 | 0.2011 | 0.1973 | 0.1963 | 0.1972 |

So neither the pipeline nor the noise costs anything that these runs can show. The noise was then still a little weaker
in h than it is now.

## The bins

The example's 32 bins of equal counts were the main cause of its low area, since fraud is in the tails. The trainer has 64
that are equally wide in √q − √(1−q). The prototype used a cosine, which two banks' libraries might round differently.

It also stopped at 21 bits of a float32, which leaves a column of timestamps with a few bins. Now a range is divided again
for as long as it has more than half a bin's values, down to single floats, in at most six sums. A range with under ten
values is never divided.

## Compiled code

| option | verdict |
| --- | --- |
| NumPy's `bincount` for each column, as in the prototype | It makes several passes over the rows for each column. |
| Numba | It is a large dependency that lags NumPy's releases, and compiles at each bank. |
| A C extension, or Go as a shared library | The wheel would no longer be one static file for every Python, built with only Go. |
| **A Go program on a pipe** | Chosen. The wheel already carries Go programs. |

Only the last was built. It also searches for splits, where categories, missing values and constraints are plain loops.
Gradients are added as whole numbers, so threads do not change the model. Products are rounded explicitly, so that arm64
does not fuse them. That has not been run on arm64, but banks whose trees differed would get no sum, since each question
names the trees so far.

With 2 million rows of 30 columns at one bank, 30 trees took 16.5 processor seconds in that program and 16.0 in Python, of
which 7 were for the bins. XGBoost alone took 25.8. So a bank's own work is about what training alone would cost it.

## The unit

Totals travel as whole numbers, and must fit the model's bound, which is 2^34 with 300 banks. A fixed unit is either too
coarse for small gradients or overflows on large labels. So each sum's unit follows from the sum before, with four times
the room. Each bank also sends its largest cell as a long number. If those add up to more than fits, the sum is repeated.

## Against XGBoost itself

Without noise and the pipeline, margins agree with XGBoost 2.1.1 and 3.2.0 to 1e-4, for every objective. The prototype had
left a difference from 3.5.1 unexplained. That release splits off one category at a time by default, and takes other steps
for most objectives. Given our derivatives and `max_cat_to_onehot=4`, it agrees too. One case still differed with 3.5.1,
`alpha`, `lambda` and `gamma` together with `max_cat_threshold=3`. The two halves agree by themselves and are tested so. The
cause was not found.

XGBoost's parser does not decode `\u` escapes, so a column named `größe` gave a model that refused its own rows.

## Accuracy on rows that nothing was tuned to

`benchmarks/trees/accuracy.py` deals each table to ten banks by its first column, with 50 times the rows at the largest.
These are 100 trees of depth 6 at a rate of 0.1, and means of three seeds. Only `credit` had been used before.

| rows | SealedSum | pooled | pooled, min_child_weight=10 | largest bank | gaps to pooled |
| --- | --- | --- | --- | --- | --- |
| marketing | 0.6298 | 0.6344 | 0.6310 | 0.5936 | -0.0001, -0.0116, -0.0019 |
| applications | 0.3381 | 0.3352 | 0.3369 | 0.3029 | +0.0022, +0.0039, +0.0026 |
| churn | 0.1061 | 0.0988 | 0.1013 | 0.0847 | +0.0042, +0.0039, +0.0140 |
| payments | 0.2788 | 0.2790 | 0.2823 | 0.2236 | -0.0025, +0.0062, -0.0043 |
| credit | 0.4005 | 0.3938 | 0.3973 | 0.3783 | +0.0075, +0.0061, +0.0066 |

No mean is more than 0.005 below pooled XGBoost's, against the target of 0.01. One seed of the marketing calls is 0.0116 below.

The tables were run twice, since the default noise was then [raised for privacy](what-histograms-show.md) from 0.5 to 0.75.
With 0.5 the means were 0.6314, 0.3375, 0.1004, 0.2754 and 0.3978, and the worst seed was 0.0125 below.

## A handicap for noisy splits

That seed was no accident. Over seven seeds of the marketing calls, with three banks, the gap was -0.007 on average. It was
-0.003 without the noise, and -0.001 without the floor on a child's weight too. With 256 bins it was -0.013, which pointed to
the cause. A split adds up the noise of all the bins on one side, so in a light node the best gain is often the loudest noise,
and most often in the middle of a column. XGBoost itself moves by up to 0.006 between 255 bins and 256.

With k of n slots on one side, that side's g has a variance of σ²k(n − k)/n. A split now loses a multiple of the gain that this
gives on average. These are gaps to pooled XGBoost on seeds 11 to 18 of the marketing calls, at one bank with the noise of ten:

| noise | multiple | mean | worst |
| --- | --: | --: | --: |
| 0.75 | 0 | -0.0056 | -0.0130 |
| 0.75 | 1 | -0.0044 | -0.0124 |
| 0.75 | 2 | -0.0046 | -0.0078 |
| 0.75 | 4 | -0.0005 | -0.0034 |
| 0.75 | 8 | -0.0004 | -0.0049 |
| 1 | 4 | -0.0043 | -0.0100 |
| **1** | **8** | -0.0017 | -0.0074 |

The multiple is above 1 since the best of many splits is taken, and since a histogram that comes by subtraction has the noise
of several. Lowering the floor from 16 deviations to 12 changed nothing. Part of the gain was then spent on
[more noise](what-histograms-show.md), which the attacks turned out to need.

Seeds 31 to 35 were then run once, with ten banks and nothing changed afterwards. They are new splits of the same public tables, and new generated payments:

| rows | SealedSum | pooled | gaps to pooled |
| --- | --- | --- | --- |
| marketing | 0.6298 | 0.6336 | +0.0042, -0.0071, +0.0020, -0.0083, -0.0096 |
| applications | 0.3401 | 0.3361 | +0.0007, +0.0013, +0.0071, +0.0050, +0.0062 |
| churn | 0.0969 | 0.0873 | +0.0019, +0.0135, +0.0070, +0.0164, +0.0093 |
| payments | 0.2880 | 0.2922 | -0.0054, -0.0016, -0.0027, -0.0050, -0.0068 |
| credit | 0.3976 | 0.3914 | +0.0051, +0.0086, +0.0046, +0.0029, +0.0094 |

All 25 are within the target, the worst only just. That is no bound: seeds 21 to 25, with a noise of 0.75 and a multiple of 4,
had one run of the payments 0.018 below, beside four that were within 0.006.

On scikit-learn's generated data, with three seeds at one bank, the means are these. The scores are R² for the first two.

| rows | XGBoost | before | now |
| --- | --- | --- | --- |
| regression, 3,000 | 0.919 | 0.930 | 0.930 |
| Friedman's, 20,000 | 0.950 | 0.950 | 0.950 |
| 10% positive, 3,000 | 0.925 | 0.908 | 0.905 |
| 2% positive, 30,000 | 0.707 | 0.699 | 0.699 |
| the same with `scale_pos_weight=40` | 0.670 | 0.633 | 0.627 |

**So a few thousand rows, and heavy class weights, still miss the target**, by the [price of the floor and the noise](what-histograms-show.md#what-it-costs).

## Speed

These are from an idle machine of 32 cores, by `benchmarks/trees/speed.py`, with 240,000 rows of 30 columns, a depth of 6
and a noise of 0.5. Every bank had the same model.

| job | rounds | seconds | target |
| --- | --- | --- | --- |
| 100 trees at ten banks, before the resident client had [its ballast](resident-client.md#what-it-gains) | 118 | 19.8, 19.3 and 18.9 | |
| the same with it, on another such machine | 118 | 17.0 and 17.0 | half of FLARE's |
| 20 trees at ten banks, with ten key holders | 38 | 16.1 | |
| 500 trees at 30 banks, in `lab/nearsites`, with a node killed and a bank restarted | 531 | 238, in one run | 300 |

**Against FLARE.** `benchmarks/trees/flare.py` times FLARE 2.9's unencrypted XGBoost on the same rows, without its start.
On the same four cores of a busy machine, one after the other, it took 104.1 s for the 100 trees, and this trainer 26.0 s,
with the default noise. That is a quarter, against the target of half, from one run of each. Their areas were 0.234 and
0.248, though FLARE had the categories as numbers. On the idle machine, two runs of FLARE were stopped at 130 s, with
their start, and gave no figure.

**300 banks.** With 14 columns and a depth of 3, five trees took 76 s and 23 rounds on those four cores, through a real
cluster. The first tree came after 53 s. A run of 20 trees on the idle machine was stopped at 80 s, with its start, and
gave no figure. `limits.sh` has more runs at the limits, of which none has a recorded result.

## What stands in the way

In the run with ten banks, the clients took 61 processor seconds, the nodes 44, Python 35 and the histograms 13. So two
thirds is the cost of a round of 126,000 cells.

- With noise, g and h need about 20 bits each for a few hundred thousand rows, and a cell has 35 to 40. Packing both into
  one would halve a round. Larger tables would need two such rounds for each tree, so it was left.
- Half of the cells are for the deepest level, and many of those are zero in a tree that has stopped early. Rounds always
  have the model's whole size. That also makes the 12 rounds around the trees as dear as the others.
