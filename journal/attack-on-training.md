# An attack on the fixes of wrong results in training

The fixes of bugs 228, 231 to 233 and 239 to 248 were read and tried by a model that had not written them. It found five faults:
[253](bugs/253-a-backbone-that-is-not-marked-frozen.md), [254](bugs/254-values-just-below-zero.md), [255](bugs/255-a-clipped-constant-is-loaded.md),
[256](bugs/256-a-common-start-is-refused.md) and [262](bugs/262-a-checkpoint-without-its-hashes.md). Most come from one cause: a rule that guesses, because an average does not say what a tensor is.

## What held

- The scripts that had shown the faults, for sixteen kinds of model and file, and for bfloat16, LoRA and two ranks. In bfloat16 the light bank's row moved by 0.00586, as in float64.
- All 15 blocks of Python in the README and the guides of 51b61273, unchanged.
- A checkpoint and a last update that 51b61273's package wrote. `test_released_checkpoints.py` now keeps them.
- Labels in `Statistics`: several levels on either axis, ordered categories, NaN, True and False, columns 1 and 0, and rows with one label. Swapped levels and repeated categories are refused.
  So is a table of several columns with `pandas.NA`, with a message that asks for NaN.
- The check of the initial weights across a restart in round 1, with noisy gradients, weights of 1 and 10, and FedAdam or none: it passed a common start, and refused others.
- A restore to before round 1, with a common start: both banks trained on from their last updates.
- A tied weight with a private view, in bfloat16, restarted in each of five rounds: 1.01172, as in float64.

## An untrained update that is late for round 1

It gets no receipt, whatever `max_lag` is ([bug 245](bugs/245-late-for-round-1.md)). That is acceptable, since it has no training to lose, and would pull the average back to the start.
But the log told the bank to raise `max_lag`, which cannot help. It now gives the reason.

## Unrelated initial models

Plain averages of gradient descent in NumPy: a linear model, a small network, one whose second layer starts at zero as LoRA's does, and one of zeros only; 4 to 100 features; rates from 0.01 to 0.5;
weight decay, noisy gradients or neither. That makes 108 federations for each row. Each cell has the number in which some bank refused, before and after the fix.
The 27 that start from zeros cannot start apart.

| steps | weights | a common start | each its own start |
| --- | --- | --- | --- |
| 20, 20, 20 | equal | 0, 0 | 62, 62 |
| 20, 20, 20 | 1, 1, 98 | 0, 0 | 31, 31 |
| 1, 100 | as the steps | 0, 0 | 41, 40 |
| 2, 2, 100 | as the steps | 1, 0 | 49, 45 |
| 2, 100 | equal | 14, 0 | 68, 57 |
| 2, 50, 50 | 10, 1, 1 | 12, 3 | 72, 59 |
| 0, 50, 50 | equal | 25, 25 | 76, 76 |

The fix needs a correlation of 0.5. It was chosen on the same models with data that differ between banks. There, the two uneven rows had 21 false refusals without it, 12 at 0.7, 2 at 0.5 and 1 at 0.35,
and caught 135, 128, 119 and 114. Asking of an idle bank that whole shares be missing took its 26 only to 18, so that was left out. Only a digest in each first update would be exact.
