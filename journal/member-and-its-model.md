# The Python package states the model, and a bank only compares

## The problem

Independent checks of commit c092c165 found that banks in Python could average things that did not mean the same: adapters over different frozen weights, or pandas Series in another order.
They also found that a live model is more than its tensors. Extra state was lost, load hooks did not run, a newcomer scored 37% where others scored 98%, and a schedule-free optimizer kept only 75% of another bank's step.
An unchanged model got a receipt, which let the second of three banks compute the third's update. And `Member` had 33 fields, and set six attributes of `Rounds` from outside.

## What a live model states

`shared_tensors` returns a dictionary that knows its roles, and can make its context: the settings of Transformers and PEFT, and digests of the frozen parameters. `write_founding_file` writes both, and `local_cluster` uses it.
A loop gives the same context to the command when it joins and with each update, and the command compares. So there is one comparison, for folders and for live models.

| question | choice | what lost, and why |
| --- | --- | --- |
| Does a live model pin its start? | No. Only `initial_digest` does. | With a pin, every plain `submit(after=0)` to such a model would need a new step. |
| What if a bank holds the frozen model in 16 bits? | Each side also gives the digests of its values rounded to bfloat16 and float16. | A digest of the signs passes any type, and also passes a fine-tuned release. One bank in float16 and a founder in bfloat16, both from float32, are refused. |
| Which frozen tensors count? | All but inactive adapters, PEFT's unused originals, and `personal=`. | Leaving out `private=` would skip a backbone that is private because it is frozen. |
| When are they hashed? | Once for each loop, and only if the founder recorded any. | `proximal_term` calls `shared_tensors` in every round, so the context is lazy. |
| Which buffers are never negative? | Those above zero throughout at founding, or those named. | A wrong choice is refused by name at the first negative value. Before, each bank guessed from what it had seen. |

A trial cluster of one bank records no context, since there is no other bank to differ from.

## What was deleted

| guess | what is there now | what that costs |
| --- | --- | --- |
| `_lockstep.py` looked for tensors that moved as one | Memory is compared in `initial`, and again in what training returns | A false `untied=True` is believed if the script returns copies |
| `_signs.py` asked about a buffer that was just below zero | The founder's role, or `non_negative=` | A stored layout's buffer without either gets the plain average, within the tolerance |
| `are_unrelated`, and two signed starts | `round=0` is the caller's word. Without it, the weights are the start | A program must not pass `round=0` with corrected weights |
| `_is_another_release` let a restart take new frozen weights | The refusal that any other frozen tensor gets | One consent file |
| A dictionary's names decided what was a statistic | The layout's roles | PyTorch's three names of a batch normalization are still known, for layouts that have room for them |

`_untrained.py` keeps its refusals for an unordered dictionary and for FedAdam on a bare file, since without them those give a wrong model in silence.

## Corrected weights in the same object

A second `SharedBase` took any model that the first had seen for trained, and put the recorded start back. It now needs evidence: an optimizer's step, a gradient, a call of `train`, or an exchange.
Without any, the present weights are the start. With some, the model goes back as before, unless PyTorch has counted a write since then, which is refused. A write through `.data` after training is not counted, and is still taken for training.
A hook on `load_state_dict` would have kept such weights, and lost because it would travel with every pickled model.

The last update of initial weights now has a digest of each tensor of its start. So a new shape that drops a tensor keeps that update, and any other start drops it.

## The rest

- **Optimizers.** PyTorch's global step hook finds them, and one search of the process finds wrappers and those that have not stepped. The copies of schedule-free optimizers and Lookahead are set to each new base. Any other state within 25% of the weights is refused.
  Refusing all was the first design, and would have ruled out an optimizer that the Trainer offers. Probing a new optimizer of the same class lost, since wrappers cannot be built blindly.
- **Extra state** is stored as `torch.save` writes it, and read with `weights_only`. What could not be read back is refused at the save.
- **Hooks.** Only modules that have a hook or an override from outside PyTorch load their own `state_dict()` again. Loading the whole model would count as a write to every frozen tensor, and each round would hash them again.
- **A newcomer** raises in evaluation mode until a layer has seen a batch. Using the scored batch's own statistics would give answers that depend on the batch.
- **An unchanged update** raises. Sitting the round out would leave a quorum of all banks waiting with only a line in a log.
- **`Member`** holds one immutable `Standing`, and `_standing.py` has the steps between two. `_limits.py` has the bounds. `Rounds` gets one immutable `Update`.

## What a tester found

A model that had not written this code tried other inputs of each kind.

| find | outcome |
| --- | --- |
| An index of 0, 1, 2 counted as no labels, so `value_counts()` of [1, 0] and of [0, 1] summed to [4, 4] in place of [6, 2] | Every index is stated |
| FTRL's state `z` was overwritten as if it were a schedule-free copy | That needs an optimizer with `eval`. FTRL and dual averaging are refused |
| Master weights, and Lookahead with its copy in a list, undid the average | Both are refused. SAM's `old_p` no longer is |
| Initial or frozen weights that were loaded after `SharedBase` was made went uncompared | `catch_up` reads the start again, and each update the frozen weights, if PyTorch has counted a write. After `catch_up`, nothing tells a load from training |
| An untrained update passed if a buffer had moved | Only the parameters count, if any train |
| A random projection in a private buffer differs unseen | Open: nothing tells it from a buffer that is rightly each bank's own |
| A Trainer with `every=1` and a warm-up is refused in round 1 | Kept: a bank that skipped that round would be one round short of the others at the end |

The tester proposed one rule for all optimizers: refuse a step that goes back to the bank's last update. It lost on paper, since near convergence an honest bank's single step goes just there.
