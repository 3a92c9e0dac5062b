# A third attack on the lag, and on what a receipt is trusted for

[The third](third-attack.md) and [the fourth attack](fourth-attack.md) each found ways for one node to get an update with a lag into two sums, and each mended
the ways that it found. So somebody else attacked those mends, and looked for what the holes had in common.

## What one node could do

No wrong sum was accepted. Each test below failed before its mend. The default lag of 0 was safe from the first three.

| how | mend | test |
| --- | --- | --- |
| It files an update and refuses it. The loop fetches that round to check, and the node then answers `forbidden`. The PyTorch loop waits out a lockout and tries again with the same update, which got a receipt for the next round. | The client is told the base. | `test_a_lag_does_not_let_an_exchange_that_is_tried_again_send_its_update_twice` |
| The same refusal, at a site of Flower or FLARE. The server has no receipt, so it names the old round again. The node says that this has yet to publish, and the site fetches it by its number and trains from it. | The same. | `test_a_lag_does_not_let_a_site_send_two_updates_from_the_round_that_its_server_names` |
| It holds an upload up while a second call of the bank's goes to the round before. The first had read the notes before the second wrote its own. | A call writes its note, and then reads the others again. | `TestALagDoesNotLetTwoCallsAtOnceSignForTwoSums` |
| After a rotation it plays a distant round and signs the receipt. The bank kept that as the new key's first round, for good, and so forgot that it had used the key. With a node that had not seen the order, the liar could take it back to an expelled bank's key. | The bank keeps the earliest round. | `TestAReceiptForADistantRoundDoesNotLetABankGoBackToTheOldKey` |
| It answers `duplicate`, with a receipt of its own making. That has no time, and the bank checked certificates by the time of its nearest receipt. So the key of an expired node could be the liar's second. | The bank takes the latest time of all its receipts up to that round. | `TestOneNodesReceiptDoesNotSetABanksClockBack` |

The two Python tests run the real command and nodes, under the classes that the three integrations share. They put the lies in at the `Bank`, and start neither framework.
The last test is of the bank's records alone, and that attack takes a second kit.

One more thing was mended later. A node can end the banks' programs between two rounds of statistics. Those that start again with no agreed round ask their first question
where another bank answers its second, and the total shows that bank's numbers. The guide said that a mixed round may do so, but not that one node can cause one.
A test in `0f121b2` carries it out. `Statistics` now has no default for its first round. Flower's two kinds of metrics can still be mixed, as
[SECURITY.md](../SECURITY.md#what-follows-for-a-federation) says.

## The cause

The client was given one number, the base plus the lag, so it never knew the base. It guessed that a program had moved on from any round that it had *fetched*.
Every way to have a round fetched and not loaded was therefore a hole, in every program that calls the client. Two earlier mends had each closed one such way in the Python loop.

| option | verdict |
| --- | --- |
| close these two ways in the loop as well | That makes four exceptions, and does nothing for a program that uses the command or the Go client. |
| allow no lag once a later round has been fetched | It needs no new argument. But a bank that is too late for a round fetches it to check the refusal, so it would lose its lag just when it needs it. |
| sign the base, and have nodes refuse a second update from it | It would need no state at the bank. It changes the claim and the nodes' state, and was not built. |
| **give the client the base and the lag apart** | Chosen, in `afc7ff3`. An update follows no round after its base for which the bank has signed a claim, unless the bank has seen that it is not in that round. What else it has fetched no longer loosens that. |

The price is one more argument, notes that are kept for 256 rounds, and a lag of at most that. The rule still rests on the state folder.

## What the generated liars learnt

A bank with a lag now stays on its old base after one exchange in five, whatever it has fetched. It waits for no lie, since the client must be safe however a program got there.
With the old rule put back, they found the hole at seed 7, in the second run that had a lag, kept state and a lying node. The planted hole in the loop's choice of a round is
gone, because the client now stops what it let through.

On the mended code, seeds 1 to 1,500 broke no promise, with 7,981 claims checked against an earlier one. Nor did the 317 seeds from 1,501 to 6,500 that have a lag, kept state and a lying node.
A bank there makes one call at a time, no certificate expires, and the oracle does not know which key is the old one. So the last three holes have only their tests.

## What held, by reading only

- **A lag of 0.** Two claims from one base each rule out the other's round, with no state, under any key.
- **Key holders.** A node that plays a round ahead has the holders spend their pledge for the rounds between. A claim's note also keeps an abandoned round's update from a later sum.
- **Abandoned rounds.** `abandoned` from any call of a fetch, also for a shard, counts only with an order that two nodes show.
- **Added models and new shapes.** Each model has its own notes, and a new shape or key does not reset them.
- **The initial weights.** The loop allows them no lag, and a bank that has seen a round does not believe that there is none.

We did not look at the cryptography, the screen, joining, backups or the operators' commands, and found nothing new about restores.
