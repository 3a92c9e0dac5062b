# What one liar can still do

These known bugs need a compromised node and further faults. For each we looked for two runs in which the party that must decide has the same disk and gets the same messages, and must decide differently.
Nothing here was run, apart from the tests that the bugs' files name.

None of this proves that there is no fix. The cluster may always wait, and a wait in both runs is safe. The first table shows only what that wait would cost, and [the last](#the-waits-that-were-not-chosen) names it.

| bug | the run that must go on | the run that looks the same | why the fix that was left does not help |
| --- | --- | --- | --- |
| [13](bugs/13-invented-or-deleted-receipt.md) and [14](bugs/14-receipt-after-the-close.md), on three nodes | A is dead, and B signs with L | L and A have confirmed a receipt, and A is cut off | B could only wait, and one dead node would stop three |
| [135](bugs/135-deleted-order-goes-unnoticed.md) | There is no order, A is dead, and B and L name the key to a bank | L and A took the order while B and the bank were away, and A is cut off | A bank could name the end of the chain that it knows. This bank's is the same in both runs |
| [45](bugs/45-old-key-after-a-restore.md) | The cluster was never restored, and a bank that has been offline uploads | It was restored, and the bank reaches the liar and two nodes whose disks are from before that, or empty | The authority's confirmation would reach a bank only through those nodes, since the authority is offline |
| [15](bugs/15-result-lost-though-banks-could-mend-it.md), before any fetch | No honest node signed the round, so nobody may accept it | One did, the liar has deleted the vouchers, and the two honest disks with the manifest are lost | One of three disks may be the liar's. A fourth is more than three nodes have, or five without a site |
| [101](bugs/101-read-only-kit-loses-its-renewal.md) | A node with a read-only kit has lost its disk, and must catch up | A finder has that kit | Both hold the same bytes. Only a revocation tells them apart |
| [230](bugs/230-new-orders-on-an-old-chain.md), a false alarm | A liar has forged the signs of a restore, and a node must take its revocation | Nobody lies, and the node has orders from before a true restore | Not a proof: a node's voter could tell a forged restore from a true one. A liar could still use a true one. That was not built |
| [a flood](bugs/13-invented-or-deleted-receipt.md#floods) | A node is dead | Its link or its processor is full | Meters were built, and helped against one address only. With four nodes or more, it now takes a flood of two |

Two stops are the other way round. The node waits in an honest run, because to go on would be wrong in the other.

| bug | the honest run | the run that looks the same |
| --- | --- | --- |
| [465](bugs/465-a-round-waits-for-a-revoked-node.md#the-attack) | X was revoked by serial number, and only one node remembers its certificate | That node lies. X has a new certificate, is cut off, and is a receipt's last honest witness |
| [135](bugs/135-deleted-order-goes-unnoticed.md#an-order-to-resume-that-was-kept-back), after two restores | A disk from the first restore has other orders | There was one restore, and the liar has replaced an order |

## The waits that were not chosen

| bug | the wait that would fix it | what it would break |
| --- | --- | --- |
| 13, 14 and 135 on three nodes | All three witness, or a signer passes over no silent node | One dead node of three would stop the rounds, against fault model 5. A fourth node fixes these without that |
| a flood | The same, since a flooded node is a silent one | The same. With four nodes or more, a flood of two would have to stop the rounds, and so would a lost site |
| 15 on five nodes | A publication waits for a fourth disk | Two dead nodes of five would stop the rounds. To wait only while a fourth node works would help if the liar is not the one that says which do. That was not tried |
