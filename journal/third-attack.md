# An independent attack on restores, deleted orders and the loop's lag

Before 0.1.0, somebody who had written none of it attacked promises 12 and 13 once more, as one party with a real kit. The method was that of
[the last attack](second-attack.md): read the code, ask of each value whose word it is, and reproduce each suspicion.

## What broke

No wrong sum was accepted. One hole exposes an update to another bank, three lead to a key that an expelled bank has, and one makes banks forget rounds.

| who | how | mend | test |
| --- | --- | --- | --- |
| one node, if banks have a `max_lag` | It files a bank's update, and ends the bank's program with a refusal. When that starts again, it names the same base, and the bank sends much the same update to the next round. The bank's belief reached back only to rounds for which it had a *receipt*, which is the node's to give. | The bank notes a round before it signs a claim for it. | `TestALagDoesNotLetAnUpdateFollowOneThatGotNoReceipt` |
| the same, with a lag of 2 | The Python loop fetched a later round to check a refusal. That counted as having moved on, though it still had the old update. | The loop gives its update up if a round that it has not read lies in between. | `test_a_lag_does_not_carry_an_update_past_a_round_that_may_have_it` |
| one node | It deletes the order for a new key, and has the others restart. They refused to vouch, but still named the old key, showed the shorter log and took further orders. | A node that misses an order answers nothing that rests on the orders. | `TestNodesThatMissAnOrderSayNothingOfKeysOrOrders` |
| one node | It opens the last round of the old key again, in the ledger. | A node names no replaced key for a round that it has seen closed. | `TestAForgerCannotOpenTheLastRoundOfAKeyAgain` |
| one operator | It adds a model under the new key, before that is published. The rotation then had nothing to replace there, so the old key was never barred, and the operator moved the model to it. | `publish` always bars the older keys, in every model. | `TestOneOperatorCannotMoveAModelToAKeyThatItNeverHad` |
| one node, after a real restore | Each of two nodes is given its own signed order to resume. The liar names a later moment for its copy, and files it some rounds later. Banks then hear that published rounds were lost. | The operator gives `--first-round`, and signs for no later moment. | `TestOneNodeCannotKeepAnOrderToResumeForLater` |

## The lag

The generated liars could not have found the first hole. Their banks never repeated an update if they had a lag, because such a bank "signs that
its update may go to either of two rounds". That is true of the signature, but SECURITY.md said that no lie gets an update into two sums. An exception in a checker was
a claim that nobody had made to the users.

| option | verdict |
| --- | --- |
| take the label of the kept ciphertext as the note, since it is already durable before the claim | A receipt for a later round deletes it, and one node can sign such a receipt. |
| sign the base itself, and have nodes refuse a second update from it | It needs no state at the bank, but changes the claim, and nodes would have to remember every bank's last base. Not built. |
| **a note for each round that the bank signs a claim for** | Chosen. It is one small durable write in a round, and only for a caller that passes `after`. |

The price is that a bank which starts again may sit out one round that its lag would have allowed.

## What the generated liars learnt

- Banks with a lag of 1 or 2 now repeat their updates, unless they may lose their state.
- A forger sometimes has all the honest nodes restart, as it can with a record that they cannot read.
- The oracle checks that no reader misses an order which every honest node has noted on its disk. It used to excuse every run with a forged ledger.
- It also checks that no update is in a sum and in the next. Exposing a bank takes most of the banks' updates twice, which is much rarer.

With the deleted order put back, they found it at seed 966, after 588 runs in which a node lies. They found the receipt that is kept back at seed 466, after 291. We added
the last check because a first search of a few minutes, without it, had found nothing. On the mended code, seeds 1 to 800 broke no promise, which is too few to rule out a hole as rare as these.

They still run no added model and no restore, and the oracle does not know which key is the old one. So the last three holes have only their tests.

## What is still open

All of this is in [SECURITY.md](../SECURITY.md), and was reasoned and not tested.

- **A node that has not seen an order** takes the ledger's word, and can be a liar's second. The same goes for a node that never saw a round close. Closing that takes the word of
  most nodes for each upload, which is Byzantine consensus by another name.
- **A restore is a fork without proof**, and a node that lies during one can widen it to earlier rounds. The log shows that.
- **A lag rests on the bank's state folder.**
- **A key can be dated far ahead** by a node, as before. `publish` prints the date.
- **An operator's commands count a revoked node.** They keep no state, and a node and a revoked one could hide the revocation from them. That takes two kits.
- **A forged ledger can crash nodes.** One node may stop the service, so we left it, and the table now says so.

## The words of promise 12

*The promise has its first wording again. What falls short of it is [a known issue](../docs/known-issues.md).*

The promise is that one node or operator cannot make a bank accept anything but the sum of a quorum of real updates, under its terms. That held, and
the documents had not weakened it. They said too much beside it. The heading was "No single party can forge or expose", although one bank can shift the model as it likes, and one node can show
a dishonest bank two histories. And such a fork was said to "end in proof", although only the bank that gains by it may ever hold that proof. Both are reworded.

## What held, by reading only

- **Low bits.** The guess is only the round just before, under the same key, and a rebuilt shard must match its vouched hash.
- **Runs.** Every header of a run must name the caller, and each piece is hashed with its header before it is looked up.
- **Exact sums.** They need no consent, but a plan must take 2^24, so an operator can neither have banks clip nor learn from who drops out.
- **Second models.** The integrations refuse a tensor that the bank has not marked, and the profile and the holders come from the bank's own key.
- **Two nodes' word.** A node cannot answer under a second name, since the handshake compares names exactly.
- **Key holders.** A pledge is for a round and a model under whatever key, and is on the disk before it is signed.
- **An override** can lose an order or a close. Nodes that remember either refuse, until an operator deletes their note.
