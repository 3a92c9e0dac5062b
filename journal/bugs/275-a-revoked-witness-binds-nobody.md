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

## Two that are revoked together

The rules relied on the second witness's deposition, given after the first had left. A liar that files both orders at once leaves no time for that.
`TestTwoWitnessesThatAreRevokedTogetherCostNoReceipt` withholds those depositions in a whole federation, and without the fix the round published without a saved update.

Before it signs a revocation, the operator's program now asks that node to hand all the others what it has witnessed (`POST /v1/handover`). They already went by a departed node's last handover.
For a serial number it asks every node, and only the one that has it acts.

**Not chosen:** to put the second revocation off until its node has given a deposition. Nodes would enforce that, and the liar files orders without them. A compromised node must also go at once.

**The cost.** A silent node's revocation takes up to 2 s longer, and one by serial number up to 6 s while any node is silent. A compromised node learns of its revocation that much sooner.

**What is left.** A node that the operator cannot reach in those 2 s counts as out of reach. So does one that confirms a receipt while the liar holds both signed orders back. The commands have not succeeded by then.
