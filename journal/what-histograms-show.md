# What histograms show

## The problem

A prototype's totals showed the label and half the binned columns of 629 customers, with XGBoost's `min_child_weight=1`.
A row that is alone in a cell shows its exact gradient, and the same number under its other columns links them. With
`min_child_weight=10` that attack found nobody, so the plan was to make 10 the default.

## That guess was wrong

Ten is many rows only if fraud is rare, since a row then weighs about 0.005. With balanced classes it is 40 rows, in 64
bins. With `scale_pos_weight=50` it can be one row. And a second attack needs no lone cell at all: the one fraud in a node
has the lowest gradient in every column.

`test_what_histograms_show.py` has both attacks. These are the rows, of 20,000, for which each found the bins of at least
10 of 20 columns, from 20 trees of depth 6 at three banks. The first number is for equal cells, and the second for the
loudest.

| defence | rare fraud | with `scale_pos_weight=50` | balanced | regression |
| --- | --- | --- | --- | --- |
| none, with `min_child_weight=1` | 500, 182 | 477, 90 | 289, 44 | 1,014, 163 |
| `min_child_weight=10` | 0, 13 | 412, 112 | 76, 14 | 1,191, 174 |
| a floor of what 40 of the heavier rows could weigh | 0, 13 | 15, 31 | 76, 14 | 700, 97 |
| the floor, and noise of a quarter of a fraud's gradient | 0, 16 | 0, 27 | 0, 3 | 0, 43 |
| the floor, and twice that noise | 0, 0 | 0, 10 | 0, 0 | 0, 14 |
| that, with g clipped to twice the noise; the attack now tries h too | 0, 0 | 0, 22 | 0, 0 | 0, 1 |
| that, with more noise in h, and h clipped too | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| the same without the floor | 0, 2 | 0, 3 | 0, 0 | 0, 0 |

That was the default, as `noise=0.5`, until the attacks were given longer jobs:

| noise | trees | rare fraud | with `scale_pos_weight=50` | balanced | regression |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 100 | 0, 1 | 0, 4 | 0, 1 | 0, 2 |
| **0.75** | 100, and 500 | **0, 0** | **0, 0** | **0, 0** | **0, 0** |
| 1 | 100 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

So the default became 0.75. **Those zeros were partly luck, since they are from one seed.** A change to the choice of splits made
the test find one row, and more seeds then showed that the trainer had been as exposed before it. These are the rows of which
the second attack found so many columns, in 24 jobs of 50 trees: eight seeds each of rare fraud, weighted fraud and regression.

| noise | [handicap](boosted-trees.md#a-handicap-for-noisy-splits) | 7 columns | 8 | 9 | 10 or more |
| --- | --: | --: | --: | --: | --: |
| 0.75 | 0 | 499 | 67 | 7 | 3 |
| 0.75 | 4 | 510 | 84 | 9 | 1 |
| 1 | 4 | 254 | 22 | 2 | 0 |
| **1** | **8** | 251 | 22 | 1 | 0 |

The default is now 1. Each further column is about a tenth as likely, so a row in a few hundred such jobs is still to be expected.

Any noise ends the first attack. Only a bound on each row, relative to the noise, ends the second.

## Options that lost

- **A least number of rows for each node.** A row stops being alone only at several times as many rows as bins, and a
  small child's histogram follows from its parent's and its sibling's. So no split could part off fewer than about 500
  rows, and such corners are where fraud is. It also needs a third number in each cell. This was not built.
- **Differential privacy.** Each row is in 30 cells of each of 600 histograms in a job of 100 trees. Noise for that would
  be about a hundred times as large. This was not built either.

## The scale of the noise

A mean gradient would be that of the honest rows, which is 200 times too small. So the scale is the mean of the gradients'
sizes, weighted by those sizes, which is Σg² / Σ|g|, from the step before. Twice that is about one fraud's gradient, and
follows class weights and shrinking residuals by itself. A row beyond it is weighted down while splits are chosen. The
leaves are fitted on the true gradients, with the same noise.

Noise is drawn from a digest of the bank's rows and the job's settings, so repeating a job shows nothing new.

## What it costs

These are 100 trees at one bank, on scikit-learn's generated data, with one seed. The scores are R², or the
precision-recall area.

| rows | XGBoost | with `min_child_weight=10` | ours with no noise | `noise=0.5` | `noise=1` |
| --- | --- | --- | --- | --- | --- |
| regression, 3,000 | 0.930 | 0.932 | 0.936 | 0.939 | 0.937 |
| regression with a heavy tail, 20,000 | 0.648 | 0.649 | 0.655 | 0.662 | 0.651 |
| 10% positive, 3,000 | 0.934 | 0.919 | 0.921 | 0.915 | 0.918 |
| 2% positive, 30,000 | 0.855 | 0.863 | 0.864 | 0.860 | 0.854 |
| the same with `scale_pos_weight=40` | 0.838 | 0.839 | 0.832 | 0.824 | 0.805 |

So the floor costs 0.02 on a few thousand rows, as it does in XGBoost. **Heavy class weights cost more**: 0.014 here, and
0.039 with a second seed. Halving the scale of g won back some of that with one seed and not the other, and clipping h
more tightly lost up to 0.04 without weights. Neither was kept.

With weights and `min_child_weight=1`, the area fell to 0.742, because children lighter than the noise were chosen for
their noise. Adding 8 or 24 deviations of the noise to `lambda` gave 0.802 and 0.820. Raising the least weight to 16
deviations gave 0.825, and changes nothing by default, so that is what the trainer does.

## With counts of rows, and lower limits

[The rules changed](trees-on-rare-fraud.md) after 0.1.0. A cell now counts its rows, a slot can hold four bins, and the leaves have a limit
too. So a match is measured in bits, of which one column of 64 bins has six. The second attack also tries the counts.
A third adds up each node that is in several trees, and then takes the loudest cells. These are the same 24 jobs of 50 trees:

| | 42 bits | 48 | 54 | 60 or more |
| --- | --: | --: | --: | --: |
| 0.1.0, from the table above | 251 | 22 | 1 | 0 |
| now | 358 | 26 | 0 | 0 |
| now, averaged over the trees | 8 | 0 | 0 | 0 |

No row has half its record found, as before. **The first column has risen.** The attack makes a third more claims, and many of
those matches are chance: in six of the jobs, it matched 94 real rows and 43 rows whose columns had been shuffled.
That control was not run on 0.1.0.

With one label of a million among 20,000, the averaged attack found at most 6 of that row's 120 bits, in one job.

## What is left

[The guide](../docs/trees.md#what-histograms-and-trees-reveal) lists it. The third attack only adds, and a cleverer one could use
how a node changes from tree to tree. An attack on the finished trees was not built.
