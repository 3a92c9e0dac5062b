# Bug 275: An honest node that is revoked in mid-round takes its testimony with it

Status: partly mended.

It takes three things in one round: a compromised node, an honest one out of reach, and an operator who revokes a second honest node. A drain ends in a revocation too.
A round can then get an honest voucher for a list that lacks a receipt which three nodes confirmed. On five nodes or more, that should take two out of reach.

**How it showed.** By reading, and then with the nodes' real witness services in `witness/revoked_test.go`. No test plays it through to a bank that accepts the result.

**The cause.** A revoked node's word counts for nothing, since that is how an operator ends a liar's false claims.

| who is revoked | what is lost | test |
| --- | --- | --- |
| One of a receipt's two honest witnesses, while the other is away | No node tells the signer of the receipt | `TestAReceiptOutlastsTheRevocationOfOneWitnessWhileAnotherIsAway` |
| The honest one of two [gatherers](../gathered-testimony.md), while the signer is away | Only the gatherer had told the others of the close. They confirm late receipts again, and the signer's voucher still counts | `TestAVoucherBindsTheWitnessesAfterItsGathererIsRevoked` |

The second came with the gatherers. A signer that asks for itself loses its word and its voucher together.

**What is mended.** A signer took the cluster's size from the ledger's list. So a liar could invent nodes, and have any cluster use gatherers.
It now counts those that its kit names or that have spoken to it (`TestInventedNodesMakeNoSmallClusterUseGatherers`). The second row thus needs more than 16 real nodes.

**What is left.** Both rows. To turn the gatherers off would leave the first. A revoked node's word could go on counting until every other node has spoken since the revocation.
That should mend the second row, but a liar's false word would then last until each dead node was revoked too. It was not tried.
Until then, a node that is revoked or removed counts as out of reach until the round under way has published.
