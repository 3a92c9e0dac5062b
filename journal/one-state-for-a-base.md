# One head for a network, and one state for a base

## The problem

A tester of the clients, which was a model, found 20 bugs in the training loops at 52238234. Nearly all lay between two features: a revert and a new shape, a revert and a second revert, two models and a restart.
Each had been tested alone. The bugs had five causes, and this page has the choice for each.

## Two models in one network

| option | for | against |
| --- | --- | --- |
| Encrypt the heads | It ends the leak | Each head still has the other's base, and puts it back. Users are told to open the checkpoint as a safetensors file |
| One file for the network | It is plainly one head | The first loop that a program makes does not know of the second. And a revert names one model's round, so each model needs its own earlier heads |
| Write each save to every model's checkpoint | No numbers are needed | A write for each model, and one loop must guess another's round before that has caught up |
| **Number the saves, and leave out what others share** | One write, and old files open as they are | A start reads the other checkpoints |

A note in each save has its number, every other model's round, and the tensors that it leaves out. Going back skips a head if any of those rounds is discarded.

"Leave out what any model shares" is wrong for stages, where a second model keeps private what a finished first one shared. So it holds only for a loop that is running: one that the program still has,
whose `run` or Trainer has not ended, and none of whose tensors a later loop shares. A loop that has not yet exchanged beside this one may be a partner, or a finished stage that was only loaded. Nothing tells which, so until then its tensors are saved, but encrypted.
A later stage that shares the same tensors has a head of its own. A program that drops a model gets that model's part from its last update.

**A wrong guess.** Loading that update made the other loop take it for the tensors' first values, and so for constants, if its average was near. An old test caught the difference of 2e-6.

## The state of a base

`Follower.follow` is the only way in which a loop, a Trainer or a task gets a base. If the bank's line of rounds has changed, it first goes to the round that the operators named:

| part | comes from |
| --- | --- |
| shared tensors | that round's average |
| tensors that were added since | the file `.added` |
| the head | the last save of a round that is not discarded. A bank keeps the head with which it joined, for a revert to before that |
| layers that were frozen then | the file `.frozen`, or else a restart |
| layers that were shared then | that round's average |
| optimizers | the state of a new one |

If any part is missing, it raises `CheckpointError`. It used to keep the spoiled head, with a warning.

A second revert can bring rounds back, and the heads alone do not show that: after a restore, a bank also has heads of later rounds that are not discarded. So the bank notes the latest round that it has left.

An untrained model has the first values of added tensors, and a corrected program must be able to replace wrong ones. But a program that restarts after those were trained may make them at random.
So the program's values win until a round has been trained from them, and again after another shape. Otherwise the file's do.

## The judge

It now gets what it lacks: the base before a newcomer's first, the scores of a base that was not judged, the step before the last, and the true number of rounds between two bases.
Only the first two cost anything in a sound run, and only once. If no step can be had, the weights' own size stands for it.

Two cases remain in which the default test only warns, since all that it has is the initial weights: round 1, and a newcomer that can read no earlier round.
Weights that start near zero grow by many times their size, so a decline there would stop honest banks for good. `NoWorse` does judge round 1, against the initial weights.

## Frozen weights

A merge and its undoing change the last bits, so a hash cannot say that nothing has changed. A copy would double the memory. A sample would miss a few rows that have been trained, and they would then not be saved.
So each 1,024 values have a sum with random factors, and a norm. Both may move by twice the type's precision, times the root of the number of such changes. In float32 the share is 1e-5.

**A wrong guess.** The factors were first only 1 and -1. The first 256 added up to zero, and an old test that adds 1 to every weight of a small layer showed no change.

## Another start, or weight decay

Three networks were trained with Adam, at three rates and five decays up to 0.01, and looked at after 30 to 1,000 steps. Each of the 180 updates was compared with its own start, and with another seed's, by a copy of the rule in NumPy.

| a tensor is not judged if | own start refused | another seed caught |
| --- | --: | --: |
| its mean size is under a twentieth of the start's, as before | 17 | 180 |
| its median is under 0.6 of its mean | 4 | 162 |
| its median is under a quarter of the start's size | 6 | 166 |
| its median is under half, and the tensors' growths differ by over 2 times | **0** | 153 |

Without decay, every rule caught all 36. The last condition keeps a smaller initializer from passing.

## What the seeded test found

`test_random_histories.py` found four bugs in this design. A second revert did not see that it had loaded a layer's training over its frozen values.
With two models, a layer that a revert had frozen again came back trained, from the other loop's memory or from its older checkpoint.
And a head that was older than the named round lacked a layer which that round no longer shared. It now comes from the head's own round.
