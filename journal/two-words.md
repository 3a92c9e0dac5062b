# What a reader or an operator takes from two nodes

## The problem

Two nodes sign a round's result, and they do so before it publishes. So no signature shows that a round did publish, that it is the latest, or that it has expired.
A reader took each of those from the first node that answered, and an operator signed an order for whatever round that node called the newest.
The list of known bugs showed seven wrong answers that needed one compromised node and no other fault:
[437](bugs/437-an-abandoned-round-is-shown.md), [438](bugs/438-an-old-round-as-the-latest.md), [15](bugs/15-result-lost-though-banks-could-mend-it.md#a-false-expiry),
[439](bugs/439-an-order-is-put-off.md), [440](bugs/440-a-revocation-skips-a-model.md), [441](bugs/441-a-forged-head-hides-rounds-from-a-backup.md) and [277](bugs/277-a-forged-deadline.md#an-early-opening).

## The choice

It has two halves, and neither does alone.

1. **The caller asks until two nodes say the same** (`remote/seconded.go`). One of them is honest, and said it during the call.
2. **An honest node does not just repeat the ledger**, which the liar can write. It holds the head against the signed orders, the vouchers, and the last round that it saw published (`rules/head.go`).
   If they disagree it answers `unavailable`, and says why. The liar can so stop the service, as it always could.

| option | why not |
| --- | --- |
| A second pair of signatures, after the publication | Banks would need no further call. But every close would wait for one more exchange between nodes, and stored rounds have no such signatures |
| Wait for the manifest at two nodes at once | It saves the round trip, and doubles the connections of banks that wait |
| Ask the second node during the download | The bank records the manifest before it decrypts anything, and would then be bound to the false history |
| Take the higher of two latest rounds | A liar could name one that has not published, and the reader would be told `not_published` |
| Abandon a round only if no vouchers exist | That needs every node's word, and rounds are abandoned just when nodes are missing |

None of these was built.

## What it costs

- A fetch makes one more small call, before the download: a round trip, and a handshake if the bank has no connection to a second node. It takes two if that node's view is a moment behind, and 0.5 s more for a node that has just fallen silent. We have not measured it.
- A reader that can reach only one node gets `unavailable`. An upload and an order needed two already.
- A change of settings, caps, terms, shape or key, and a revocation, ask two nodes for the tip.
- While the head is forged, those orders and backups wait. Nodes, operators and certificates can still be revoked, and rounds abandoned.

## Wrong guesses

- The first version doubted only `expired` from a replica. Its test then had one say `not_published` to a request for a shard, and the bank passed that on.
- A bank that reached only one node waited for a second before it showed its proof of a lost round, and that round published again. `TestABankThatShowsALostRoundStopsTheCluster` caught it. The proof now goes to that one node at once.
- A bank whose kit named only one node that still ran waited for ever for a second `abandoned`. `TestAnOverrideDoesNotPublishARoundASecondTime` caught it. The bank now asks that node for the others.
