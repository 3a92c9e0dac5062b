# A training loop judges each base, and obeys a revert

## The problem

A tester, which was a model, had one bank of five send -8 everywhere. Every loop loaded the average in silence, and the ROC area fell from 0.84 to 0.50.
Each loop then refitted its head to the ruined base, and saved it over the good one. So even a bank that loaded round 5 again by hand had lost its model.

## What the default declines

A wrong decline stops a bank until somebody acts, so the default must be sure. A base is declined only if its distance from the last is more than all of these:

| yardstick | what it alone would decline wrongly |
| --- | --- |
| the norm of the last base | weights that start near zero, and grow fast |
| 8 times the step to the last base | the first round after a warm-up, or after a large bank has joined |
| 8 times the step of the bank's own last update | every round at a small bank that takes few steps |

Each is multiplied by the number of rounds between the two bases. That number is fixed at the first decline, or later rounds that build on the bad one would excuse it.
In the tester's run the distance was 93.4, the norm 10.9, the last step 2.4 and the banks' own steps 2.9 to 3.3. So that poison shows in up to about 17 banks of equal weight, and not in 300.
That is what `accept` is for. Round 1 only draws a warning, since no revert goes back to the initial weights.

The distances come from 256 values of each trained tensor. They are kept encrypted in the state folder, because a task of Flower or FLARE remembers nothing, and because a restart must not let a bad base in.
To keep the whole base there would add a write of the model to every round, and to fetch it again would double the download.

**A wrong guess.** The first rule did not scale the norm, and used the bank's own step only if that began at the last base. Two of the existing tests then declined a true round after a restore, in which the bank had trained on from a lost round.
A third declined one that followed a restore and a new shape, where the last base was all zeros and the bank had taken no step. So a base is now far only if some step is known.

## The callback

| question | choice | what lost |
| --- | --- | --- |
| What is a new base compared with? | The score that the last base had when it was adopted | The bank's own trained model fits its rows better than any average, so every base would look bad. Scoring the last base again needs a second load, and in Flower a second download |
| Does it add to the default, or replace it? | It replaces it, and is told `is_far` | A bank could otherwise not take a sound base that is far |
| What does `exchange` do? | It returns, with the last good base loaded. The next call waits | To raise would end a loop that somebody wrote before this existed. To wait at once would keep `run(until_round=6)` from ever returning if round 6 is the bad one |
| Which ranks call it? | All, and the first one's verdict counts | At first only the first did. That ruled out FSDP2, and `trainer.evaluate()` would have hung under DDP |
| Is a revert judged? | No | The base to compare with is the discarded one, from which the good one is wildly far |

## A revert

The normal path makes no further call: a manifest whose `base` is the round that the bank holds needs no look at the status. An update from a discarded base is left out before it is sent.
The bank then takes three steps. It puts back its last head of a round that is not discarded, drops its last update, and notes the new base. Each step is decided by what it undoes, so a restart at any point does the rest.

- **Heads** are hard links to the checkpoints of earlier rounds, so they cost no write. A pinned round can be older than the last 12, and then gets the nearest older head that is kept.
- **FedAdam** needs nothing, since its state is in each aggregate. The client rolls back the momentum of a model of differences.
- **A bank's own optimizer** has gradients of the bad base in its momentum, which is set to zero. To delete its state would break Adagrad, which makes that only once.
- **Constants** that the poison had moved become exact again.

## What was run

The tester's run, with five banks and loops that never stopped: all four honest banks declined round 6, the status counted them, and after the revert all five reached 0.853 to 0.856 in round 9.
`test_bad_rounds.py` has both a declined and an adopted round for `SharedBase`, the Trainer, Flower's mod and FLARE's filters. The last two run in the test's process, and under their servers only in [the poisoned run](revert.md#the-poisoned-run).
It also ends the program before and after each write of a revert.

## What is left

[A later design](one-state-for-a-base.md) replaced the steps of a revert, and gave a newcomer something to compare with.

- Poison that comes in small steps passes both rules, since each base is compared with the last.
