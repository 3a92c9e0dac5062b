# What Flower and FLARE may assume about a model

## The problem

The mod and the filters saw only a dictionary of arrays, and guessed the rest from names and values. Tests with other people's models found each guess wrong somewhere: a parameter called
`amount_moving_mean` was never averaged, FedAdam stepped a variance below zero, a mask was clipped, layers swapped names, and a private slice overwrote the average ([bug 202](bugs/202-a-transposed-tie.md)).

## The options

| option | result |
| --- | --- |
| better guesses | Tried for bug 202: 137 lines, 2 s for 100 million values, one honest script refused, and the first round still wrong |
| take only a `torch.nn.Module` | Keras, scikit-learn and NumPy scripts have none |
| require `untied=` and `buffers=` with every dictionary | One rule, but it stops every program, also those in which no answer could change the result |
| **ask a model; with a dictionary, refuse only where the answer matters** | chosen, in `_untrained.py` |

With a dictionary, the answer matters for a private tensor that could be a view, for FedAdam, for a shared tensor that is named like a statistic or starts beyond the bound, and for a `NumPyClient`'s order.
Three tensors `running_mean`, `running_var` and `num_batches_tracked` of one layer are taken for PyTorch's batch normalization without asking.

## What we had not expected

- **The model that is `initial` may be the one that the script trains.** In Flower's simulator the second bank would then start from the first bank's trained head. So `initial` is copied at the first task.
- **Flower carries no bfloat16.** A float32 dictionary and a bfloat16 script look like any float32 model, and lose a light bank's steps. Here alone values are looked at, and only to refuse:
  every shared value that comes back fits the narrow type, and some are the given value rounded, by more than the error bound.
- **FLARE converts tensors only between the script's format and the server's.** Our server has no tensors, so the recipe declares PyTorch's format for a PyTorch script, and bfloat16 needs no setting.
