# A job that starts again must not lose training

**Problem.** An independent check of 6ec6afc ran the Flower example twice. The second run replaced the trained model with the
untrained one, and said nothing. With `resume_from` it kept the base, and reset each bank's private head instead. The same check
found that `clip=True` turned a running variance of 2,440 into 8, and that the error message recommended it.

**Cause.** The model's state lived in processes. The round number was in the framework's server, and the head in each site's
memory, so a new job began with neither. Every test ran one job on a fresh cluster, and so none could see this.

## Where the state lives

| option | verdict |
| --- | --- |
| refuse to start on a cluster that has published, unless `resume_from` is given | safe for the base, but somebody must look up a number after every crash, and the head is still lost |
| keep the round in the framework's server, on its disk | the server has no kit, so it cannot know of rounds that other jobs made |
| **a site always trains from the latest published round, and keeps its head in its state folder** | chosen; `resume_from` is gone |

The server's number now only says which round to wait for. PyTorch, Flower and FLARE share one implementation, `_member.py`.
The head is written before the update is submitted, so no bank has a receipt without a saved head. The file has a checksum, and a
test flips a bit in each of its bytes. A missing file is an error if the bank is in the latest manifest. Otherwise it cannot be told
from a new bank, and is only logged; that is the gap that remains.

An earlier entry says that `Duplicate` must fail a task, lest a new job pass off an old job's update as its own. Now that all jobs
continue one model, the old update is a fair one, trained from the same base. So it counts, and the bank logs that. Nobody has to
abandon a round after a crash.

## Batch normalization

| option | verdict |
| --- | --- |
| clip, and warn | still ruins the model |
| send the logarithm of the variance, or scale it down | `sealedsum fetch` would return numbers that look like a model and are not, and a mean can be as large |
| **keep the running statistics at the bank** | chosen; they describe that bank's data, and are saved with its head |

Kits that were dealt from a whole `state_dict` have room for the statistics. That room is filled with the values of an untrained
layer, so such kits work too. `Bank.submit` refuses to clip a running statistic, and logs every other tensor that it clips.

## The siblings

Reading the package for the same kind of fault found these. The first five have tests that fail on 6ec6afc.

- With `max_lag`, a restarted program that had not called `catch_up` submitted its untrained base.
- `exchange` returned the receipt of an abandoned round as if the update had counted.
- In Flower and FLARE, a weight tied to a shared one was treated as private. Loading it would overwrite the average with the bank's own copy.
- A job that died in a round made the next job fail with `Duplicate`.
- `wait=3600` gave up after a minute of outage.
- A Flower server's initial arrays were dropped without a word, and a FLARE result without a weight counted as 1 without one.
- Whatever the executable wrote to standard error was thrown away if it succeeded, and an error code without a class was lost.
