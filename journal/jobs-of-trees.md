# Jobs of trees: members, restarts and trials

## The problem

A job is hundreds of sums over the same rows. The example's trainer ran on `Statistics`, and a trial by a model that
played a new user showed four faults. A bank that restarted after 12 sums got `Expired`, and ruined the job. One absent bank of the roster
stopped everybody, and was not named. Banks had to agree on a round number by hand. And a job with other banks needed an
operator to change the roster and the quorum.

The last is there for a reason. Histograms repeat numbers, so a bank that is in only one of two sums is exposed by
their difference. `Statistics` therefore signs each answer `among` the first sum's banks, and nodes accept that only if
the roster and the quorum are just those banks.

## Options

| option | why not, or why |
| --- | --- |
| Keep `among`, so that a job is always the whole roster | Nobody can stay out without an operator. |
| Banks that stay out send zeros | They must stay up for the whole job, so it is no way of staying out. |
| Nodes close a round once all the banks of its `among` are in | `among` is a condition for the sum, which holders and the audit check too, and a late member would break it. Only the early close was [added later](#closing-once-the-members-are-in), beside the masks. |
| Keep every total at the bank, and replay them after a restart | The prototype did. It is 1 MB for each tree, the restarted bank must still find its last total before that expires, and a lost folder ends the job. |
| **Masks between the members, and a roll call** | Chosen. It needs nothing from the nodes. |

## The design

**Masks.** Each member shares a key with 16 others, and adds or subtracts an AES stream modulo twice the model's bound.
Only the total of all members means anything. That one rule removed every special case:

- A round may close without a member. The late one sends its part to the next round, the others send zeros to make the
  quorum, and the totals of the two are added. They wait for its receipt first, so rounds do not spin while it is away.
- A round may mix two questions, and a compromised node may hand it out. It is random.
- A total needs no second cell for high digits, and shows no carries.

One more mask stays on the total, under a key that the first member sends to the others. Without it, a bank that had
stayed out could fetch every histogram, and so the model. The first draft had that fault, and it showed only when the
guide had to say who sees what.

**The roll call.** A bank that starts or restarts says hello in the open round. That mixes the round, which tells all
members to say hello too. Then each shows a card, with a new key, a digest of each setting, and its last two checkpoints.
They go on from the newest checkpoint that all have, or from the start. Nothing is tied to a round number, no key is ever
stored, and nothing depends on how long the cluster keeps results. A restart, an abandoned round, a lost state folder,
and another job in between all take this one path.

The same model comes out because each bank's random draws follow from a digest of its rows. A restart costs up to ten
trees and five rounds.

**The farewell.** A member that crashed before it saved the last step would need the others, who would have left. So all
stay for one more round. A bank that crashes in that round reads it again.

## Closing once the members are in

A job that lacked one bank of the roster waited for the deadline in every round, which is a minute for each tree by default.
Each member now signs the note `job of HASH`, with the hash of the members' names. A round closes once a quorum of banks have
each named just that set. With a deadline of a day, four banks on the roster and three in the job, a test's job of two
trees now takes under 5 s with the cluster's start.

| where the members are named | verdict |
| --- | --- |
| In the signed question | A member that restarts says hello, which is another question. That round and the next would wait. |
| In a new field of the claim | Sound, but it changes the receipt's encoding, and the holders' and the audit's readers. |
| **In the note** | It is signed, witnesses have it, and a manifest stores a run of equal notes once. Nothing else had to learn of it. |

A quorum can now close a round on a bank outside it, and the guarantees said that no round closes early unless all are in.
So this holds only where the operator has signed `for_jobs`, which founding sets for the layout of trees, and nothing
changes later. No model of an earlier release has it. The close waits until nothing is pending, so it never needs the
state *closing*, whose proof is still two nodes' word on the deadline.

A hello that always closed early would never let in a bank of another job, which would then spoil every round of cards.
So a hello names the members only if the last round that this bank saw had no stranger.

## What went wrong

- A bank that waited for an absent partner said hello for ever, and so mixed every round of a job that did not need it.
  Now a hello says whether its sender is ready, and one that is takes all to the cards. A bank that left after its hello
  held the cards up in the same way, so those now have 20 s.
- The first way to name an absent member was a list in the status. That broke the promise that a bank's status shows
  nothing about other banks, and its test. Now only a bank that is in an open summed round is told, when its fetch ends
  without a result. That bank would learn the same from the manifest, if the round ever published. It is still something
  that banks could not see before.

## What stands in the way

- A job with no `members=` waits for the deadline in its first hellos, and so does a hello after a stranger has called.
- With several groups of banks, no node need have all the receipts, so a round that lacks a bank still waits for the deadline.
- A hello must have all members in one round, so the deadline must be longer than a fetch and an upload.
- One model runs one job at a time. Two jobs could share a round if each had its own part of the cells.
- Two jobs with different members can still be subtracted from each other. A bank refuses the second if its labels are
  the same, and cannot notice rows that only overlap. `other_members=True` turns the refusal off.
- Sixteen members and a node could read a bank between them in the ring. Masks with everybody would cost 300 streams for
  each sum in a job of 300 banks, against 16.
- A step never finishes if a member's program crashes in it every time. After 20 such interruptions the others stop.
