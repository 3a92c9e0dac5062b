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
