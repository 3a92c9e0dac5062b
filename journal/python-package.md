# The Python package

**Since then:** A job [carries on from the last one](python-restarts.md) and keeps its receipt, the initial weights [are checked by a hash](beliefs.md#initial-weights), and the grid that is called harmless below [was not](precision.md).

## One process a call

The cryptography should have one implementation, which is in Go. Python can reach it as a shared library, a
long-running helper, or a process for each call. A Go library does not survive `fork`, which PyTorch's data
loaders use, and it holds Ctrl-C until the call returns. A long-running helper has to be found, supervised and
stopped, for two calls every ten minutes. So each call starts the bundled executable. The other two were not built.
On a busy 32-core machine, starting the executable and opening a kit took 16 ms. With 5 million parameters, a whole
submit took 0.46 s and a fetch 0.23 s (medians of 7), so a helper had little to save.

Plaintext goes in on standard input and comes out through a pipe. Two traps come from `fork`, and
`test_forked_children_hold_up_no_transfer` forks throughout a round to hold them shut:

- A child forked during a submit inherits the writing end of standard input, so closing it would never end the
  update. Standard input is therefore a socket, whose `shutdown` acts on every copy.
- A child forked while the process is being started inherits that process's ends of the pipes. So forks wait for a
  lock that is held during the start.

A local cluster must not outlive a notebook kernel that is killed, when no exit hook runs. `dev up --attach` stops
its nodes when its standard input ends, which the kernel's death brings about.

## Send the base, not the change in it

Error scales with the bound, so sending each round's change under a small bound would be more precise. But then the
base is the sum of every aggregate since the first. A bank that joins late would need all of them, and old
aggregates expire. With the base itself, catching up is one download. The question was whether the coarser grid
harms training. In the fraud example it does not measurably:

| averaging | precision-recall area, seeds 0 to 4 | mean |
| --- | --- | --- |
| plaintext | 0.842, 0.798, 0.763, 0.788, 0.718 | 0.782 |
| bound 2, grid 2^-13 | 0.829, 0.805, 0.760, 0.789, 0.730 | 0.783 |
| bound 8, grid 2^-11 | 0.843, 0.796, 0.766, 0.794, 0.725 | 0.785 |

So sending changes was not built. That model's learning rate is 2e-3 and its largest weight 0.6. One whose weights
move by less than the grid in a round would need a smaller bound or tolerance.

A bank that trained while a round published does not submit, unless it asks to with `max_lag`. Its update
comes from an old base, and for a bank that has just joined, from random weights.

## Flower and FLARE: the server's model is a round number

Both frameworks' servers send a model out and average what returns. Here the "model" is the number of the
published round to load, and the "update" is a receipt; a mod or a pair of filters at the bank swaps them for
tensors. Sampling, metrics and scheduling stay the framework's own. The server needs no kit, since it
never waits for a publication: the banks do, at the start of their next task.

- The untrained model comes from a function at each bank, so the server never holds a parameter at all. The price
  showed at once. The example seeded PyTorch's global generator in that function, FLARE's training thread drew from
  the same generator at the same moment, and one test run was off by 0.16. The example now has a generator of its
  own, and the guide warns of it. Nothing yet checks that the banks' initial bases agree.
- A refusal such as "tensor has 40 at [3]" quotes a parameter, and Flower forwards exceptions to its server. The
  detail is logged at the bank, and the exception says only that the update was refused.
- `Duplicate` fails the task. Taking the old receipt would let a restarted job pass off another job's update as
  its own.
- The Flower test uses a real SuperLink and SuperNodes, since `run_simulation` is deprecated. That also lets it tap
  the wire and search for arrays.

## The fraud example's first version did not personalize

With base and head trained together and then the base averaged, the personalized model scored 0.520, the shared
model 0.521, and each bank alone 0.587 (one seed, 30 rounds). Two changes were then made together: the head is
refitted after each exchange with the base frozen, and every batch gets 16 extra frauds, in every case alike. On a
seed that is not among those reported, the three became 0.731, 0.579 and 0.665. The personalized curve was still
rising, so the example runs 50 rounds. The data generator was not changed.
