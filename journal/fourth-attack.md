# An independent attack on the mends, the lag and the words of promise 13

[The third attack](third-attack.md) found holes, so somebody else attacked promises 12 and 13 again. It began with two seeds of a wide run of the
generated liars, in which one bank could work out another's update. It went on by reading the code that had changed since, and asking of each value whose word it is.

## What one party could do

No wrong sum was accepted. But one node could still get an update into two sums, in two ways, if the banks had a `max_lag`. The default of 0 was safe from both.

| how | mend | test |
| --- | --- | --- |
| It calls an old round open. The Python loop submits there, is truly told that it has a receipt, and goes on from that round's average. It trains the next round's update again, and the client lets that through because it has fetched that round. Both seeds were this, and the simulated bank did just what the real one does. | The loop takes no round for open that is not later than its base. | `test_a_node_cannot_take_a_bank_back_to_an_older_base` |
| It calls round 3 open while round 2 is. A bank cannot check acks, so the node plays that round alone, keeps the claim, and ends the bank's program with a refusal. That starts again, and sends the same update to round 2. The kept claim allows a lag, so it is still good for round 3. | The note of a claim says which round it may follow, and the bank sits out any earlier round up to that one. | `TestALagDoesNotLetAnUpdateGoBeforeOneThatANodeHasKept` |

Both tests failed before their mends. The second stops at the two signatures, and does not have the node file the claim. The third attack's mend had assumed that a bank
meets its rounds in order, and a node chooses the order.

For the second, we weighed having a bank check its acks, or ask two nodes which round is open. Neither helps against a node that forges the ledger, since honest nodes would then say that the round is open too.

We then judged, by reading, that no node could keep a program on an older base than the newest round that it had fetched. That was wrong: another check
found two ways, and `afc7ff3` mends them by giving the client the base and the lag apart.

The holes in the lag have one cause: a claim names the latest round that it may follow, and not its base, so only the bank's state folder keeps
two updates from one base apart. To sign the base, and have nodes refuse a second update from it, would end that. It changes the claim and the nodes' state, and was not built.
[SECURITY.md](../SECURITY.md#one-update-in-two-rounds) says what a lag still rests on.

## Promise 13 said too much

*The promise has its first wording again. What falls short of it is [a known issue](../docs/known-issues.md).*

It said that no bank can read another's update, even with all the nodes. SECURITY.md also said that two nodes can forge a result, and nobody had put the two together.
Banks train from the result. So two nodes give every bank but one a model that cannot learn, and the next true sum is that bank's step. No upload is opened, and every holder is honest.
The attack is well known, and a test carried it out with the real nodes, holders and client, on a model with one unit.

| option | verdict |
| --- | --- |
| each bank signs the hash of its base into its header, and holders unmask only a set with one base | It stops different bases, but not one forged base for all. The nodes could also repeat the last base, and leave one bank out. Not built. |
| holders vouch for the result | They would have to check a sum of all the ciphertexts, which they never see. Not built. |
| **say so** | Chosen. The promise is now that no bank can *decrypt* another's update. In training, holders hide a bank only while at most one node lies. |

One bank can also shift the model, and the server of Flower or FLARE chooses the banks' settings. Either can make a later sum show more.
[SECURITY.md](../SECURITY.md#whoever-chooses-the-model) now says so. We tried neither.

## What the generated liars learnt

- A node calls an earlier or a later round open, and plays a later one by itself as far as the claim.
- The oracle looks at every claim that an honest bank signs, and refuses two for one update that could both be in one chain. It used to wait until the liar had filed both.

With the holes put back, they found the older base at seed 1,758 and the kept claim at seed 2,283. Only about one seed in 120 has a lag, banks that keep their state, and this lie,
so we ran just the first 24 of those, and each hole showed in one. It takes a run of thousands to find either. On the mended code, seeds 1 to 1,200 broke no promise,
with 5,916 claims checked against an earlier one. The two seeds of the wide run pass at their own commit, once the loop is mended there.

They have one liar, so they cannot find the attack on promise 13.

## What held, by reading only

- **The compressed list of banks.** A bank decompresses no more than it would take uncompressed, and parses the list only after it has checked the vouchers.
- **A shard that breaks off.** One replica's start is joined to another's end, but the whole must match the vouched hash, and no call writes to the buffer after it has returned.
- **A revoked node's exit** takes two names, each proved by a handshake. At worst it stops a node.
- **Resuming.** A node can still get a spare order from the operator, but not for a round at or after `--first-round`. What it can do to earlier rounds was already written down.
- **A node that misses an order** refuses to name a key or show the orders, from its start on.
- **Key holders.** A pledge is on the disk before it is signed, a set is checked against each bank's own terms, and only a bank's signature starts a round.
- **Statistics.** A node can send one bank's answer to another question's round. Unused cells are noise, and [the guide](../docs/statistics.md) admits the rest.

We did not look at the cryptography, the screen, joining or backups.
