# The privacy budget reads the loss's reduction

Opacus multiplies each row's gradient by the batch's size if it is told that the loss is a mean, and never looks at the loss. An independent
tester (a model) found that one row then moved the clipped sum by 1.95 norms with a sum that was declared a mean, and by 230 with a mean under
autocast that was declared a sum. The budget charges for one.

| option | verdict |
| --- | --- |
| Look only at the last operation | It misses `a.mean() + b.sum()`, and refuses `losses.sum() / len(x)` |
| Rescale every mismatch | Unsound for `losses.sum() / 100`, which looks like a mean in just the batches of 100 rows |
| Rescale the rows' gradients after the backward pass | Unsound in 16 bits, where 1/n has been rounded by then |
| **Rescale one of PyTorch's own losses before the pass, and refuse any other mismatch** | The first is never in doubt, and gives the gradients that Opacus expects |

The check follows each path from the loss to the first layer. It notes the reductions of a first axis, and the numbers that multiply or divide.
A number that is a multiple of the batch's size may be a constant. It counts as the size only if no earlier step had it, and it is not the expected size.
The first version also passed any multiple in the first step, and its test showed that a division by `numel()` then got through. So a mismatch that hides in one step is refused in the next, and a constant can be refused only in the first.

With `rand_on_empty`, Opacus makes up a row for an empty batch, and the budget refused that step as unpaid. Accepting it as it is would be wrong too: a
batch of one real row and a batch of one made-up row can differ by two norms. Its gradient is set to zero before the noise is added.

The Trainer's default weight is the exact number of rows. Rounding it was rejected, since a rounded count still shows the row at which it changes.
A bank that has a budget must name its weight.
