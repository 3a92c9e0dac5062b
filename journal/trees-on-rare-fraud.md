# Trees on rare fraud and heavy tails

## The problem

Testers gave the trees of 0.1.0 the tables that fraud teams have. With 0.15% fraud the model ranked frauds last, one heavy
row gave a constant, and 500 categories were ignored. The defaults had been tuned on 1% fraud and unit weights.
Three rules were wrong: the floor on a leaf was in units of h, steps had no limit, and one row could set the noise.

## The floor

| option | verdict |
| --- | --- |
| Let a child pass if its h or its G is far above the noise | No new cells, but a safe region still needs thousands of rows once any row's h is 0.25. Not built |
| Count rows only in the leaves, and prune | Every tree would choose the same small split, and lose it again. Not built |
| **Count rows in every cell** | Chosen. It makes a sum half as large again |

## The noise

Each step counts the gradients by size, in four steps to an octave. Rows above the size that ten reach count as if they had that
size. The limit for splits is a thousandth of the total size, held between half and twice the size-weighted mean. That for leaves
is a five-hundredth, and at least twice that mean. Neither is above what ten rows reach. The noise is one limit, as before.

These are gaps to pooled XGBoost's precision-recall area, at one bank with the noise of three. The tables are from
`benchmarks/trees/generated.py`, with seeds below 44, and from scikit-learn's `make_classification`. Each row adds to the one
above it, beside smaller changes of constants. They are single runs, and another draw of the noise moves one by up to 0.03.

| rules | heavy weights, 539 categories | heavy weights, 104 categories | 3,000 rows | class weight of 40 |
| --- | --: | --: | --: | --: |
| counts, limited steps and a crowd of ten | -0.153 | -0.121 | -0.099 | -0.069 |
| half that limit, and h smoothed by the noise | -0.048 | -0.072 | -0.084 | -0.054 |
| bins summed in 16 groups, differently in each tree | -0.015 | -0.074 | -0.030 | -0.029 |
| the limit follows the total size | -0.001 | +0.003 | -0.061 | -0.019 |
| first values keep only their trusted share | -0.011 | +0.027 | -0.031 | -0.010 |

What failed, or was guessed wrong:

- **Without the floor in h, weighted regressions diverged.** A leaf of 40 light rows has less h than the noise. The job's new
  look at its own loss showed it. A leaf's h now has three deviations added.
- **The pipeline fed on its own noise** ([bug 711](bugs/711-noise-feeds-on-itself.md)). That showed only on seed 5060, in the first run
  of the benchmark, which was therefore begun again on other seeds.
- **Ranking categories gathers noise.** With half the handicap for that, six tables with categories lost 0.1 to 0.3.
- A limit of 2 on a step was worse than 1, and 0.5 was no better. Shrinking a leaf's G by one deviation was worse.
- Groups of bins cost about 0.005 on 240,000 rows, so they are used only while fewer than 16,000 rows matter.
- The first counts by size were exact in every step. That would have been a total with no noise, so now only the first is.

## The target

It was a precision-recall area within 0.02 of pooled XGBoost, or for a regression an error within 10%. `benchmarks/trees/hard.py`
ran seeds 6000 to 6119 at three unequal banks, with 100 trees and only the objective given, against XGBoost 3.2. No rule was
tuned on them. The tables have 10,174 to 1,952,758 rows, and 35 have over half a million. 67 have categories, 65 a rare flag, 58
missing values and 30 heavy-tailed weights. Scores are on 300,000 new rows, without weights.

| | tables | met | the worst three |
| --- | --: | --: | --- |
| fraud | 90 | 88 | -0.502, -0.030, -0.016 |
| regression, by the root of the mean squared error | 30 | 30 | 1.035, 1.019 and 1.009 times XGBoost's |

The median gap is +0.065. That says little for these trees: XGBoost's defaults overshoot and overfit on such tables, and a tuned
XGBoost was not tried.

- **Seed 6103** has 22 frauds, and 17 are among the 38 rows with a flag. No leaf may have so few, so the area is 0.007 against
  0.508. The floor is there for privacy, and nothing tells the members what it has cost.
- **Seed 6023** has 116 frauds in 196,307 rows, and 0.204 against 0.235. That is the draw of the noise: two other draws gave
  0.234 and 0.254. With `noise=0` it has only 0.098, since nothing then keeps the trees from overfitting the categories.

The public tables and the generated payments, with `accuracy.py` and seeds 41 to 43, were from 0.014 below XGBoost to 0.009 above.

These are mean gaps over five new seeds of `make_classification`, at one bank with `noise=1.05`:

| rows | 0.1.0 | now | the worst seed now |
| --- | --: | --: | --: |
| 3,000, with 10% positive | -0.049 | -0.019 | -0.031 |
| 30,000, with 2% positive and `scale_pos_weight=40` | -0.095 | -0.007 | -0.017 |

## What it costs

These are processor seconds for 100 trees at ten banks, by `speed.py`, from one run of each. They ran side by side on four cores
of a very busy machine. The nodes' figure also has all other changes since 0.1.0.

| | rounds | Python | kernel | clients | nodes | in all | area |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 0.1.0 | 118 | 28 | 10 | 48 | 53 | 140 | 0.244 |
| now | 120 | 43 | 13 | 67 | 101 | 224 | 0.250 |

A round has 196,872 cells in place of 126,216. Packing h and the count into one cell would win most of that back where the rows
are few enough, and was not built.
