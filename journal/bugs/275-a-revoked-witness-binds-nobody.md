# Bug 275: An honest node that is revoked in mid-round takes its testimony with it

Status: mended.

It took three things in one round: a compromised node, an honest one out of reach, and an operator who revoked or drained a second honest node.
A round could then get an honest voucher for a list that lacked a receipt which three nodes had confirmed. On five nodes or more, that should take two out of reach.

**How it showed.** By reading, and then with the nodes' real witness services in `witness/revoked_test.go`. No test plays it through to a bank that accepts the result.

**The cause.** A revoked node's word counted for nothing, since that is how an operator ends a liar's false claims.

| who is revoked | what was lost | test |
| --- | --- | --- |
| One of a receipt's two honest witnesses, while the other is away | No node told the signer of the receipt | `TestAReceiptOutlastsTheRevocationOfOneWitnessWhileAnotherIsAway` |
| The honest one of two [gatherers](../gathered-testimony.md), while the signer is away | Only the gatherer had told the others of the close. They confirmed late receipts again, and the signer's voucher still counted | `TestAVoucherBindsTheWitnessesAfterItsGathererIsRevoked` |
| Both witnesses; one by its certificate; one after it has objected; one by a drain | The same as in the first row | `TestAReceiptOutlastsEveryWayInWhichItsWitnessesLeave` |

**The fix** is in [Nodes that leave in mid-round](../departures.md), with what it costs and where it ends.
A signer also took the cluster's size from the ledger's list, so a liar could invent nodes and have any cluster use gatherers.
It now counts those that its kit names or that have spoken to it (`TestInventedNodesMakeNoSmallClusterUseGatherers`).
