# The screen becomes an option

Independent checks of 69fb31e found three things wrong around the [key holders](key-holders.md).

- **Nodes could read the sketch.** A holder judges eight sketches for a bank, but it counted in memory, and forgot a
  round when it opened a later one. By replaying rounds, nodes got 992 verdicts where the limit was 32, and read all
  16 values of a small update to within 5e-6.
- **The claims were too large.** The README said that holders stop nonsense, and a negated model passed. Holders always
  learned a sketch, and `deal` took them for 27 parameters without a word.
- **One abandoned round stalled every training loop.** The client refused to send the same values again, and the loop
  offered them once a minute for ever.

## Holders without the screen

All that holders learned of an update came from the screen. Without a norm limit they now check their shares, keep the
spares and open the sum, and that is all. The switch is the limit in the plan. The bank's signed header names the
charter, which has the plan, so a node cannot turn it on. We kept the `judge` call without a sketch, since it is also
what makes the spare shares durable. The check slots go back to the narrow limit, since the wide one only allowed for
what the screen lets through.

We did not delete the screen, as one check advised. It is the only way to name a bank that sends garbage.

The floor of 4,000 parameters is a little above the 3,072 projections that eight attempts give in one round. It is in
the plan's own check, which every program already runs on every plan, so no path needed a rule of its own. A warning
would have reached the operator, and not the banks whose updates are at stake. No floor hides a sparse update.

A workload may still ask for a screen on a small model. A flag that lifts the floor would have been a way round it in
production too. So the load generator pads the model with zeros, which is the same single ciphertext.

## Counting verdicts

Each verdict takes one of eight files for its bank, which are written once, as votes are. So there is no count in
memory to lose. Before a holder deletes a round, it records that the round has ended. That costs one more synced file
for each upload, with the screen only, and one for each round. We did not measure the time.

The check suggested refusing every round below the highest opened. We chose a record for each deleted round, because one
far-off round that a node and a quorum of banks had opened would then have disabled the holder for good.

In the simulation a lying node now replays uploads and makes up sketches while holders crash and lose power. Our first
scenario never reached a replay of a deleted round, because its faults were too frequent for two rounds to be opened.
The test now fails unless it gets there.

## After an abandoned round

Lying nodes can have a round opened in secret, call it abandoned, and leave one bank out of the next. A bank that helps
them then has two sums. We measured how much of the missing bank's step the best linear combination of the two explains.
That combination is fitted to the true step, which an attacker could not do. The model is the base of the fraud example
with 10,432 parameters, on its synthetic data, after ten rounds of 20 steps with ten banks of equal weight. The table has
the share of the step's squared norm, as the mean and the worst of 20 cases: each bank, with two seeds.

| what the other banks send to the second round | new batches in each pass | the same batches in each pass |
| --- | --- | --- |
| nothing: there is only one sum | 0.10, 0.17 | 0.08, 0.13 |
| the next ordinary round, after one that published | 0.17, 0.27 | 0.34, 0.44 |
| the same updates | 1.00, 1.00 | 1.00, 1.00 |
| updates trained again from the same base | 0.21, 0.28 | **1.00, 1.00** |
| **updates trained on from those that were sent** | 0.27, 0.39 | 0.30, 0.46 |

Training again is what our guide advised, and what Flower and FLARE did by themselves. It is safe only if training is
random, which the package cannot know. With fixed batches the client would refuse exactly equal values and stall, and
would let nearly equal ones through. We chose to train on. We had guessed that it would show no more than an ordinary
round. With random batches it shows somewhat more, perhaps because the missing bank is absent from two passes. This is
one small model early in its training, and no proof.

**These figures are no limit.** An independent check later measured 99.8% for two ordinary rounds, and 99.5% for training
on, with another model once its training had settled. See [bug 55](bugs/55-absence-shows-a-step.md).

A task of Flower or FLARE, or a program that restarts, would begin from the base again. So with holders the package
keeps the last update beside the checkpoint, and begins from that for as long as no round has published since.

We did not build the other design, in which holders vote for the empty set, to prove that a round can never be opened.
Nodes that lie would open the round first, so it needs this fallback all the same, and would hide nothing more. Among
honest nodes it would save one pass of training, for a new call, a new route and a new kind of proof.

## Why earlier reviews missed these

- The limit on attempts was tested against a cheating bank, in one round. Nobody treated a verdict as something that a
  node can ask for, or asked what deleting a round forgets. The simulation crashed holders, but watched only their votes.
- The refusal of repeated values was tested in Go, and the loop's patience in Python without holders. The guide's
  sentence that joined the two, that the loop stops, was never run.
- SECURITY.md did admit the sketch and the poison. Reviews compared the code with that page, and not with the README,
  and a warning on a page was taken for a safeguard.
