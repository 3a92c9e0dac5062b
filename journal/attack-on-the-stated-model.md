# An attack on the stated model

A model that wrote none of the code tried [the founder's statement](stated-model.md) and [its Python side](member-and-its-model.md)
as a new user would. This is no outside audit. It began at commit 5590c47e, and tried each fix again, the last at 5d20ca25.
It wrote about 130 small cases, each on a real cluster of three nodes. Each case ran once for a commit, on a busy machine.

## What was run

| what | commit | result |
| --- | --- | --- |
| the earlier testers' 22 scripts on wrong answers at a bank, with and without their triggers | 5590c47e and 7ae84015 | All passed. One first lacked the package `sentence-transformers`, and passed once that was installed |
| the 55 older scripts on training and statistics | 5590c47e and 5d20ca25 | All passed |
| the Python of c092c165's README and of its pages on the bank, statistics, other models, Transformers and privacy | 5590c47e | All ran unchanged |
| today's README, in Python and with the command | 5590c47e | Both ran |
| a statistic or the tree example on corrected rows, and trees with another rate or order of columns | 5590c47e | Each was refused by name |
| 13 ways to write a loss, each declared as a mean and as a sum | 5590c47e | No true declaration was refused. See below for the false ones |

## Wrong answers in silence

| input | what happened | now |
| --- | --- | --- |
| `value_counts()` with the index 1, 0 at the founder and one bank, and 0, 1 at the other | An index that counts from 0 was taken for no labels, so the totals were 4 and 4, and not 6 and 2 | Refused |
| a pinned model, `base` with the right file, and then an update from another seed | It got a receipt, which it did not without the pin | Refused |
| a model of differences, and an update from another seed that fits the step bound | The blend was published | Refused, but for a tiny model |
| a bank with an initializer under half of the founder's size | It was taken for weight decay, and blended | Refused |
| other initial or frozen weights, loaded between `SharedBase(...)` and `run` | They were averaged, the first even with a pinned digest | Refused |
| another `problem_type`, or a swapped `label2id` under the same `id2label` | The folders were averaged | Refused |
| adapters whose folders name different base models | They were averaged | Refused, if the names are a hub's |
| master weights outside the model, or dual averaging as in MADGRAD | Five steps of almost no size took the model from the average, 1.41 away, back to the bank's own weights | Refused |
| Lookahead with its slow weights in a list | The same, half of the way | Refused |
| FTRL | Its state `z` was overwritten as if it were a schedule-free copy, and the model ended 2.8 from the average | Refused |
| an untrained update in which one shared buffer has moved | It counted | Refused |
| a tie that was stated without roles, and is apart | The two were averaged apart, against the manual | Refused |

These remain. [The known issues](../docs/known-issues.md) or [the manual](../docs/founding.md#the-start) have all but the last.

- Through the command or `Bank.submit`, with no `start`, unrelated starts are blended in a network of 10, 16 and 2 units, in a model
  of one matrix, in one that was founded on zeros, and in a layer of 8 values that a new shape adds. So they are in any
  unpinned model if the updates name no base. That last case is the price of the first fix in the next table.
- A random projection that is a private buffer may differ between banks.
- Frozen weights are not compared if the founder saved `shared_tensors` with `save_file`, as the older guide said.
- If every batch is the whole data set, the budget cannot tell `len(x)` from a constant. So it took `loss.mean() * len(x)` for the
  declared mean, and one more row moved the sum by 1.95 norms. It took four sums over a count for sums too, which moved
  it by 0.01. With sampled batches, it refused the first, and the one of the four that was tried.
  Since then, a number that fits a batch of all the rows counts as `len(x)`, and `test_the_length_of_a_batch_of_all_rows_is_no_constant` has both ways.

## False refusals

| input | now |
| --- | --- |
| A model of random values, and fresh random values as updates, with no `--after` | Accepted. With `--after 0` it is refused, and the changelog has the step |
| Labels that are numbers in a typed statement, and the same index at a bank | Accepted |
| A founder with numbered classes, and banks that all name them alike | Accepted |
| A plain dictionary with a tensor of `arange` beside one named `weight` | Accepted |
| SAM's `old_p` | Accepted |
| Caused by a fix above: a fresh copy of the model with a fresh optimizer in each round | Accepted |
| Caused by a fix above: the same base model from a mirror or a relative folder | Accepted |
| A `Trainer` that warms up from a rate of 0, with `every=1` | Refused in round 1, with a step in the changelog |
| The same counts in two rounds, under a quorum below the roster | The same, in round 2 |
| A frozen head of each bank's own, or a frozen pooler that each bank draws | Refused, with a step in the changelog |
| Banks that agree on another seed for an added layer than the operator's | The same |
| `moments` again on the same rows in another order | It raises `Duplicate`. The changelog does not say so |
| A Series with no index of its own, where the founder has labels, or where another bank sends only some tensors as Series | Refused by name. The changelog does not say so |

## What held

Labels in another order or case, in a DataFrame or in a tree, were refused. So were rotated classes, another activation or
number of heads, `use_rslora`, `alpha_pattern`, one changed frozen value and a changed constant. The loops refused unrelated
starts and added layers of every size that was tried, and untrained updates in bfloat16, with FedAdam and with differences.
`Statistics` refused four kinds of changed question, and named a missing bank to the others and to itself.

Plain floats, equal values, the same values in three rounds, large steps, strong decay, a rate of 0 for one layer, frozen weights
in 16 bits, private heads with their own classes, and a base from another state folder were all accepted. Extra state with
NumPy values survived a restart, a load hook ran, and stated and proposed variances came back at 0.

## What was not tried

- `lab/models/check.py` could not download a model, since the hub's client failed on a timeout that the test machine sets. So no public model was tried.
- Flower and FLARE ran only in the earlier testers' scripts. Several ranks, key holders, GPUs, the Go client and what c092c165 stored were not tried.
- The optimizers were small ones written for the test, and not the libraries' own.
