# Three witnesses

## The problem

Bugs [13](bugs/13-invented-or-deleted-receipt.md), [14](bugs/14-receipt-after-the-close.md) and [135](bugs/135-deleted-order-goes-unnoticed.md) had one cause.
Two nodes confirmed a receipt or an order, so only one of them had to be honest. If that one was out of reach when another signed, the liar won.
On three nodes no code can help that. We had let it stand for every size, and a review of the ledger pointed out that five nodes need not.

The aim: with five nodes or more, one liar and one node down cost no receipt, give no false one, and hide no order. A lost site, two of five or four of twelve, must still stop nothing.

## The argument

L is the liar. It can show each node any ledger, say anything in any answer, and stop honest nodes through their ledger. At any moment one honest node may be out of reach:
dead, late, or cut off, perhaps together with L. It need not be the same one all the time.

**Who must witness.** Any three nodes. Two of them are honest, and have the receipt on their disks. They need not be replicas, nor in the bank's group: a node that does not follow
the group reads that one receipt from the ledger, and notes it like any other.

**Whom a signer may pass over.** It asks all the others, and passes over those that are silent for 2 s, as before. But it must hear at least two.

- If the signer S is not the one that is cut off, it hears every honest node but one. So it hears a witness, or is one.
- If S is the one that is cut off, it hears only L, and does not sign.

So no honest node signs for a list that lacks the receipt, and a round needs one honest signature (bug 13).

**A late receipt.** Before S signed, it told every honest node but one, D. Those confirm nothing that is not in its list. L and D are two, and the bank needs three (bug 14).
That must outlast S's death and a restart of the others, which L can cause. So a node now writes down any word that goes beyond its own commitment (`store/heard`).
It does so a second later, or at once if its ledger stops it. In an honest cluster its own view shows the same close by then, and nothing is written.

**A second close.** S signs, and dies. D is back, and L shows it another close. D asks the others, which were never shown a close, and so had nothing of their own to say.
They now pass on what they have heard: "S has told me of another". Two signers that ask at the same time reach some common honest node, which objects to the later one.

**How the bank knows that it needs three.** Every receipt has its node's word on that. Two signatures are enough only if both nodes say so, and one of any two is honest.

**What the liar can say about who is down.** Nothing that counts. A node counts those in its kit and those that have ever spoken to it, less those that a signed order has revoked or removed.
It ignores the ledger's list and its marks. It greets the kit's nodes at the kit's addresses until it has met them, so L cannot hide one from the start.

**Orders.** Three nodes carry an order out before the operator is told that it holds. A node that starts or signs then hears an honest one that has it.
A node that keeps running asked only once a minute, so each of the three now also tells all the others before it answers. Those name no key until their ledger has the order.
That leaves L and D without it, so a bank takes a key from three nodes too.

**Groups.** With several groups, a final sum's signer asks about its own group, and a voucher about all. Both go through the same question, so the same holds.
The first has since been dropped, and in a large cluster [only three nodes ask](gathered-testimony.md).

**Zones** play no part. Five nodes in three sites are 2, 2 and 1, so a lost site can leave only two zones, and three witnesses in different zones would stop the receipts.

**Four nodes** [need three witnesses too](#four-nodes).

**After a restore or an override** the old nodes may be gone with no order that names them. A node that has been silent ever since does not count, and with fewer than four left two witnesses are enough again.
The node knows of the restore from the signed `round resume`, or before that from its own disk and voter, and not from the head.

## What it does not cover

- A liar and two honest nodes out of reach, such as a whole site. The signer sees just what it would see if a site were lost and nobody lied, and must then sign (`limit-a-liar-and-two-down.txt`).
- A liar and one node down among three (`limit-three-nodes.txt`).
- A node with a new or empty disk counts as the one that is out of reach until it has [collected what the others have witnessed](departures.md#a-node-that-starts).
- A node that is cut off with the liar from the very moment of a restore takes the others for gone. One that has been since before the cluster grew from three [does not know of them](attack-on-the-witnesses.md#what-is-still-open).

## Options

| option | why not |
| --- | --- |
| Pass over no silent node | It mends three nodes too, and one dead node stops the rounds |
| Three witnesses in different zones | It would also bear a liar and a lost site among twelve. But see above for five, and the zones in the ledger are L's word |
| Three witnesses, but two if a node finds that it can reach no two others | It keeps two survivors of five going. But a node that is cut off with the liar finds just the same |
| The second witness asks the third | The bank's code would stay as it was. It adds a round trip |
| Two witnesses of four nodes | That was the first version. It left bugs 13, 14 and 135 open there |

## Four nodes

The argument needs only four nodes: three confirm, and a signer hears two others. A first attempt changed just the number, and was put aside for three stops. They are now settled.

| the stop | now |
| --- | --- |
| The kit names a fourth node that has never run, and one of the three dies | That node does not count once it has missed a question which two others answered. It counts as soon as it speaks. Nor does a node count whose certificate is revoked |
| Three nodes replace one, and the draining node confirms nothing, so no fault is borne | A draining node does not count towards four. Those nodes have the guarantees of three, as they will when the drain ends |
| Two nodes of four are a majority of the three voters, and used to go on | They go on if the others were lost one after the other. If those fell silent together, they wait until one is back or revoked. This is the price, and four nodes in three sites pay it when the site of two is lost |

The last cannot be had both ways. Let A and L work, with B and C dead since the same moment: to go on, A must sign on L's word alone. Now let L lie, let B and C have confirmed a receipt with it, and let A be cut off with L.
A gets the same messages, and it is the only node out of reach.

The first version waited whenever two were silent, though `workloads/faults/for-good.toml` kills two of four in turn. Now a node goes on with a *partner* if one other is lost, and a second has fallen silent since.
A node is lost once it has missed a question that two others answered.

That alone left bug 13 open, as [a second reader](checked-tests/four-witnesses-and-proofs.md#the-proofs) found. If A's links to B and then to C fail, A takes L for its partner, while B, C and L confirm a receipt.
So C must have said that it had lost B too. Each node names in its word the one that it has lost, and among four it greets the others whenever that changes. A count in the word keeps a late message from undoing a return.
If the partner is the liar, B was then out of reach of both honest nodes, and A was cut off from C before it learnt that B was back. `TestOfFourANodeWhoseLinksFailInTurnSignsNothingWithTheLiar` failed in both its cases before.

The words are not kept on the disk, where they could be out of date. An old disk would otherwise give a node the liar for a partner. So a survivor of two that restarts has no partner until a third node is back, or one of the dead is revoked. A tester confirmed that stop, and saw that only the restarted node's status names it.
To close the last seconds too, C would have to refuse B as a witness until A had answered. Three working nodes would then wait for a dead A, so that was not built.

The lost node may be the liar, playing dead. So the signer must hear its partner, and its receipts name the partner as the only second witness that will do.
So do its answers about the key, since the second reader showed that a bank took one from it and the liar (`TestOfFourNodesOneWithAPartnerNamesNoKeyWithTheLiar`, which failed before). It tells the partner of every order.

The first version also wanted three witnesses for the revocation that takes five nodes to four. Two survivors of five could then not revoke the dead, as `TestTwoOfFiveNodesSayWhomTheyAwaitAndGoOnOnceThoseAreRevoked` showed.
So among four, two nodes that hear no third still confirm a node's revocation. A node that is cut off with the liar does too, and that order then reaches the others only when the cut ends.
So does one whose order leaves three nodes. That is a part of bug 135, and it is open: `TestOfFiveNodesALiarAndOneOtherConfirmNoRevocationOfASoundNode` is expected to fail.
The liar gains only that a node which is not its own stays in the cluster. To want a third witness would end it, and two survivors could then never revoke the dead.

Four nodes also collect depositions at each start. [The rules for departures](departures.md) still begin at five, since four less one are three.
The tests are in `witness/four_test.go`, and the four `TestOfFourNodes...` in `client`. The liars' simulation no longer excuses a lost receipt on four nodes with one down.

## What it costs

- A cluster of four or more needs three nodes that can write, and that a bank can reach. With five voters it needed three already. With three voters or an existing etcd, two used to do.
- One more call and one more signature for each receipt, at the same time as the other. The first node's word comes with the commit.
- A third call for the key. It is made once the first answer has said so, which adds a round trip. To make it at once would add half to the handshakes of a crowd.
- `confirm` is a call of its own. It used to be a `begin` whose refusal was taken for success, and which always read the ledger afresh. Now a node whose view has the receipt reads nothing.
- A close makes the same calls as before, and waits as long for a silent node: 2 s, or 0.5 s once the transport suspects it.
- An order makes three nodes call all the others, and waits for a silent one in the same way at each.
- A liar can now hold up a round through an honest node, which repeats its word. The status names both, and it ends with the liar's revocation.

We have measured none of this in time. The tests count signatures and outcomes.

## Wrong guesses

- That three witnesses were the whole fix. They leave the signer that is cut off with the liar, the second close, and the word that a restart forgets. Each has its own test in `witness/five_test.go`.
- That a restart could be ignored, as a second node down. The liar can cause one.
- The first test on real processes restarted the last witness after the deletion. That node saw that the ledger was behind its own disk, and stopped the rounds, so the test waited in vain for an objection.

## The tests

The scripts in `internal/node/witness/decide/testdata` play the rules alone. `witness/five_test.go` has five nodes' services, and `client/five_nodes_test.go` the whole product in memory, with a
node that lies in its answers and withholds the ledger. `lab/liar/five_nodes_test.go` has real processes.
With two witnesses, the test in `client` sees the round publish without an update that its bank was told is saved.
The liars' simulation has seeds with five nodes, of which one honest one after another is down (`TestLiarsAmongFive`). In 40 of them nodes were down 376 times, and no receipt of 650 was left out.
We did not check that those seeds find the fault without the fix.
