# One path for every restart of a training program

## The problem

The loops took the model, as they first saw it, for the untrained one. From it they derived the initial weights, the base, FedAdam's start, and which private tensors were frozen or never trained.
After a Trainer's resume or a second `train()`, all of that was wrong. A tester showed five bugs with this one cause: 372, 373, 389, 391 and 392.

## The options

None was measured, since they differ in what they get right, and not in speed.

| option | why not, or why |
| --- | --- |
| Copy the model in the callback's `on_init_end`, before the checkpoint is loaded | A callback that is added later never gets that event, and it does nothing for `SharedBase(round=)` |
| Keep the `SharedBase` from one `train()` to the next | It fails with a new callback on the same model, and after `load_best_model_at_end` |
| Always believe the state folder | A bank that corrects its seed before round 1 could never change its start |
| **The caller says what the model holds, and the state folder says the rest** | Chosen |

## The design

Every start calls `Member.join` with an `Origin`. Only an untrained model's values are believed. For any other:

- the initial weights are in `MODEL.start`, encrypted, from the first `catch_up` until a round is loaded;
- a later base is fetched;
- the head's checkpoint says which private tensors have been trained, and has the hashes of the frozen ones.

A model is known to be trained from `round=`, from the Trainer's log or the hashes of its saves, or because this process has seen its tensors before. The callback notes a hash of each tensor at each save, and no longer one of all.
So even a checkpoint that lacks some shows which of the others are the bank's own training, and not another release of a pretrained model.

I first believed the record for every such model. But a program may have corrected its seed meanwhile, so [its values can now contradict it](bugs/447-a-false-start-is-kept.md).

## The last round

Counting the rounds that publish was the first idea, so that an abandoned round would cost no training. But a bank that sent to that round has used up its steps, and one that did not would then wait for ever.
Counting round numbers gives every bank enough steps. A restore skips numbers, so a bank that finds itself beyond its last round counts its remaining steps from there.

A bank with no state that joins at round 2 may be late for a job of three rounds, or may begin a second job. Nothing tells which, so it begins a new one unless it is given `until_round=`.
The same holds for a program with no checkpoint that is started again after `train()` has returned.
