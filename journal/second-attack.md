# An independent attack on letters, low bits, runs and beliefs

Somebody who had written none of it attacked the newest code as one party with a real kit. The method was to read the code, ask of each
value whose word it is, and reproduce each suspicion. Every test named here failed before its mend.

## What broke

The signatures and the seals held. Five of the holes lead to the same place: a bank encrypts under a key that an expelled bank has.
With a node to keep the ciphertext, that bank then reads the upload.

| who | how | mend | test |
| --- | --- | --- | --- |
| one node | It showed only the start of the chain of orders. A second node confirmed that the last order *shown* was real, and an empty chain needed no second node. `publish` learns of revocations from that chain, so it would take a key that was sealed to a revoked bank. | A second node goes on reading where the first stopped. | `TestOneNodeCannotHideTheNewestOrders` |
| one operator | When `publish` refuses a key, the authority makes another, and the new letters repeat the refused one. It had never been in use, so nothing barred it. The operator added a model under it, and a bank got a receipt. | `publish` first bars every older key in the letters, in every model. | `TestOneOperatorCannotUseAKeyThatWasPassedOver` |
| one node | It told the operator that round 1,000 was the newest, filed the signed rotation itself, and answered "from round 3". Honest nodes then named the old key for round 3, and took an upload under it. | Nodes name a replaced key only for the round just before the change, while that is under way. The operator is told the later of the two nodes' rounds. | `TestOneNodeCannotPutARotationOff` |
| one node | The operator abandoned the last round of the old key, as the guide says. The node called it open, and honest nodes truthfully named its key. | The same rule. | `TestOneNodeCannotReviveARoundForItsOldKey` |
| a node and a revoked node's key | "Two nodes say so" counted any two certificates, even at a bank that knew of the revocation. Only vouchers were checked against it. | A bank refuses the handshake of a node that it knows to be revoked. | `TestARevokedNodeIsNotASecondNode` |
| one node, given a fork | Nodes vouch for the shortcuts that are in the ledger. With a false one, a bank accepted a round, a later one, and then one in between that contradicts the first. The test signs that fork with two nodes' keys. | A round is checked against the nearest on both sides. Nodes refuse a shortcut to an abandoned round. | `TestAFalseShortcutDoesNotJoinTwoHistories` |

By reading, a rotation also took a model's layout and plan from one node's unsigned snapshot, and had the operator sign them. It now takes them
from the signed orders. No test has a node lie there.

Why the earlier tests missed these: they had a node tell a lie that the others contradict. Here the second node told the truth, about a question
that the liar had chosen: which order, which round, which date.

For the key that was passed over, we weighed having a bank move only to the newest key that it holds. That needs no new order. But a renewal
can bring a key that is never published, and a bank that was away would then refuse the key that is really in use.

## What is still open

- **The fork around an abandoned round.** One node can hold a closed round back until it is abandoned, and keep the vouchers. They need only one
  honest node for each shard, so proof that none exist would take the word of every node, and rounds are abandoned just when nodes are missing.
  The other way is never to send the same values again, as with key holders. But the subtraction takes a dishonest bank as well as the node, and without
  holders that pair reads every upload anyway. So we changed no code, and changed the words: promise 12 said "or expose", and "with luck".
- **Scores show a missing bank's frauds.** Five banks scored their held-out rows, and in the next round four did. The difference of the two counts of
  positives was 95, exactly the fifth bank's. Nobody lied. Both rounds of `moments` and all five of `quantiles` repeat a count too. Only noise or a full quorum
  would close that, and the guide now says so.
- **One more round under the old key**, for a node that also forges the ledger. [SECURITY.md](../SECURITY.md#one-last-round-under-an-old-key) has both ways. They were only reasoned.
- **An operator's commands still count a revoked node**, since they keep no notices.
- **A revoked member gets a new certificate** from a renewal without `--without`, and a false request that nobody confirmed is sealed to in every later letter. Both were only read.
- **The time before a bank asks for the high bits** depends a little on which shards fitted, because only those are saved. It was not measured.

## What held, by reading only

- **Fingerprints.** 100 bits, and an attacker needs a second preimage. A request's covers the name, so many requests are no easier than one. The
  authority's covers its certificates, and their signature covers the terms and the addresses in an answer.
- **Letters.** The signature covers the federation, the edition, the certificate and the sealed bytes. An answer can bring only listed file names. A node
  that deletes a letter makes its bank stop, and not stay on the old key.
- **Encrypted kits.** `lock.json` can name a command, and is refused if others can write to it.
- **Low bits.** Both halves are checked against vouched hashes before the key touches them, and the rebuilt shard is checked again.
- **Runs.** An ack signs every header and hash of its run, and a claim is checked shard by shard against that shard's own replicas. A piece counts as held only
  after its fsync, and a restart syncs what it finds. No power was cut.

The key holders' changes were read only on the bank's side. The generated liars now check that the log never gets shorter. With that hole put
back, they found it at seed 677, after 416 runs in which a node lies. They were not taught to find the others, most of which need a rotation.
