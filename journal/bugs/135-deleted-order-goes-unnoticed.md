# Bug 135: An order that is deleted from the ledger can go unnoticed

Status: mended for four nodes or more, apart from [one narrow case](#the-place-of-the-order-to-resume) and [some revocations of nodes](../three-witnesses.md#four-nodes); a limit of the fault model for fewer.

With four nodes or more an order takes [three witnesses](../three-witnesses.md), which tell all the other nodes of it.
"What is left" is from before that, and from before the fix that follows it.

## How it showed

An independent check played `an-order-that-is-deleted-from-the-ledger-is-not-forgotten`, in `lab/promises`. With one node's kit it deletes the newest order, which revoked a bank.
In three runs of ten the order was not put back, though another round published. The two of those whose logs were kept had no alert. That breaks §X13 and §X7.

A further experiment met the same in one run of eight, and then emptied one node's disk. That node came back, said that it was ready, and **gave the revoked bank a manifest**. The other two refused it.
The bank's own program did not upload, since no second node confirmed the round's key. A changed program was not tried.

## The cause

A deletion without a tick makes every watch fail, and each node lists the ledger again. A list shows no deletions, and the view keeps its orders, so nothing was marked as tampering.
`KeepOrdersWhole` looked only at a node's start, after a restore, and while there were signs of tampering.

So a node noticed only if one watch brought it both the deletion and the next write. If that write came while every node was between two watches, none did.
The order then stayed out of the ledger until a node that had kept it restarted. A liar could make that write itself.

There were two more routes. An order whose deletion was noticed was put back only at the next change of the head, which may be hours away.
And an order whose signature had been stripped passed for the same order, though a node with an empty disk refuses it.

## The fix

- Whenever a running node lists the ledger again, it compares the list with all its orders, and their signatures. If one is missing it raises the alert, except while a restore or an override awaits `round resume`, since those may lose orders honestly.
- It looks for orders to put back whenever one has been deleted or rewritten, at most once a second.
- The revocations that nodes show each other at a start now include those of banks. A node answers `unavailable` to a bank that one of them revokes, until its own orders reach that place.
  So a liar that deletes the order again and again gains nothing for that bank.

## The tests

`TestAnOrderThatIsDeletedBetweenTwoWatchesIsPutBack`, `TestAnOrderIsPutBackHoweverItIsTakenOut` and `TestANodeWithAnEmptyDiskServesNoBankWhoseRevocationIsKeptOutOfTheLedger` fail without the fix.
`TestOrdersThatAnOverrideHasLostRaiseNoAlert` and `TestAShownRevocationKeepsABankOutOnlyWhileItsPlaceIsEmpty` show that it goes no further. The case on real processes passed eight times of eight with the first two changes, and three of three with all.

## The cost

A node decodes the orders once more when it lists the ledger again. A liar that holds back a signed revocation of a bank can have that bank refused until the orders reach its place. It could as well have filed it.

## Waiting for the others' word

[The attack](#the-attack) led to a question that a node asks at its start. That passed over any node that was 2 s late, and a node without its ledger showed no order. A liar could bring about both. So now (`control/hidden.go`):

- A node whose disk was empty waits until two others answer the same question, and neither shows an order. The folder `may-lack-orders` keeps that up through restarts, until every model's orders are on the disk.
  A founder does not wait, nor does a node that a restore has made, or one on which an operator has given an override with `--gone`. `/readyz` names the nodes that are silent.
- A node shows the orders on its disk even without its ledger. They are passed over only while a restore awaits `round resume`. Any node can forge that, so the asker signs nothing meanwhile, and goes on asking.
- Every node asks again before it signs for a round, and checks the round afresh once the order has come. A node that the liar stops through its ledger hands over how many orders it has.
- `/readyz` says that it is another node which deletes a shown order, and to revoke nobody before that is known. The ledger does not record who wrote to it, so it cannot name the liar.

These fail without that: `TestANodeWithAnEmptyDiskWaitsUntilTwoOthersAnswer`, `TestANodeWaitsForAnOrderThatIsShownByOneWithoutItsLedger`, `TestANodeThatStartedWithoutAnOrderAsksAgainBeforeItSigns`,
and on real processes `TestANodeWithAnEmptyDiskServesNoBankOnTheWordOfOneOther`. `TestADeadNodeKeepsNoneWithAnEmptyDiskWaitingIfTwoOthersAnswer` shows that it goes no further.
The first and the fourth replace `TestANodeThatStartsBetweenTwoDeletionsHasTheOrder`, which ran a ledger's reader with no node around it, and so could see no waiting.
`TestANodeThatCannotReachTheLedgerKeepsNoneFromStarting` now has the restore that it is about. Without one, the node must wait.

It costs little availability. With the embedded ledger, an empty disk already needs two other voters. With an existing etcd it already named no key until two had answered, and now it also signs nothing.
The first node that is added after an override with one survivor waits for a second, or for an override of its own, unless the gone nodes are revoked. A liar can hold up the rounds by claiming more orders, as by any other word, until it is revoked.

## Asking on, and comparing chains

Four more routes were closed later, in the same file.

- **A node that went on without an answer keeps asking**, every 5 s. Once it is shown an order that it lacks, it waits as at its start. It also asks a node that names an unknown order in a question, or objects at a close.
  Test: `TestANodeThatWentOnWithoutAnAnswerStopsOnceItIsShownAnOrder`.
- **It goes on waiting if the node that showed the order falls silent**, which the liar can bring about. Test: `TestANodeGoesOnWaitingForAnOrderWhoseWitnessFallsSilent`.
- **Nodes compare their chains**, since the liar can file in an order's place another that it has kept back. Each answer names a place in its node's chain. A node waits, and signs nothing, while that is not in its own.
  Chains differ honestly after a restore or an override. So they count only if both confirm the same restore, and keep no node from taking `round resume`.
  Tests: `TestNodesWithDifferentOrdersBothStop` and `TestANodeSignsForNoRoundWhileAnotherHasDifferentOrders`.
- **In an added model, only that model's own revocations make a shown order void**, as when a node reads it from the ledger. Test: `TestANodeWaitsForAnOrderWhoseOperatorAnotherModelHasRevokedSince`.

All five were seen to fail without the change. They run several nodes' controllers in one process. `TestOrdersFromBeforeARestoreKeepNoNodeWaiting` shows that it goes no further.
`TestNodesThatMissAnOrderSayNothingOfKeysOrOrders` restarted its nodes one by one, on real processes. The first is now never ready, since the others have another order, so it restarts them together.

That costs two optional fields in an answer. A liar can stop the others by saying that its chain differs, until it is stopped or revoked.
Two restores with the same first round also give chains that differ, so a disk from the first stops the others until its node is switched off. The [runbook](../../docs/runbook.md) says what to do.

An independent check attacked this on real processes, for harm to an honest cluster. It found [bug 179](179-a-round-that-closed-beside-other-orders.md), which is mended.

- One old disk stopped the healthy nodes only if two restores had the same first round, and both had been resumed. The guide forbids that, since it uses a round's number twice. They went on once that disk was gone.
- Rounds went on with an old disk between a restore and `round resume`: with and without other orders in that time, and when another node restarted or the old one stopped. So they did
  after two restores with different first rounds, with a model that was added again before or after `round resume`, and when a paused node returned before or after the `round resume` of a lossy override.
- By reading, a model that is added again after `round resume` has a chain that differs from an old disk's. That model can wait until the old node has caught up with the ledger. Six tries showed no harm.
- A campaign of four minutes with old disks, a restore, two lossy overrides and an added model broke no promise.
- A replaced order stopped all three nodes, and each said why.

[The changed test](../checked-tests/chains-of-orders.md) was checked too.
A [further check](179-a-round-that-closed-beside-other-orders.md#the-attack) tried five nodes, groups, key holders, an existing etcd, and a node that falsely claims another chain. That node could be revoked each time.

## Asking now and then

A node that kept running, and was only kept from the ledger while an order was given and deleted, asked nobody until a round closed. Every node now asks all the others every 65 s or so, and waits as at its start if it is shown an order.
`TestANodeThatKeepsRunningHearsOfAnOrderThatItMissed` fails without that. It runs several nodes' controllers in one process.

That costs one small call a minute from each node to each other, for each model. A node that is silent is then asked every 5 s, as after any question.
If a question falls just between a true order and its arrival at the asker, that node's banks wait until it has asked again, which takes 2 s if another node hangs.

## What is left

A node with an old disk goes on without those that do not answer in 2 s. So a liar can [hide an order from it](../../SECURITY.md#orders-that-a-node-has-not-seen) if every honest node that has the order is out of reach, or restarting, at its start.
It then serves banks without the order until that is back in its view, or one of them answers. It signs for a round only if they are out of reach at the close too, and have handed nothing over.
With more than three nodes the same holds for an empty disk, if two others answer that lack the order or lie, or if [one does and the rest seem revoked](162-no-second-other.md#what-it-cost).
`TestANodeWithAnOldDiskWaitsForAnOrderWhoseWitnessIsOutOfReach` and `TestANodeWithAnEmptyDiskAmongFiveWaitsForAnOrderWhoseWitnessesAreOutOfReach` are marked as known bugs.

[Bug 13's argument](13-invented-or-deleted-receipt.md#what-is-left) holds for that, with an order in place of the receipt. L and A must be able to take an order while B is down. B must be able to return while A is dead.
B sees the same whether L hides an order or there is none. To wait would stop an honest cluster of three whenever one node restarts while another is dead.

Two parts lie outside that argument. A node that keeps running can serve banks without a hidden order until its next question, for about a minute. To ask at each call of a bank would not close that either, by the argument above.

And chains that confirm different restores are not compared. So the liar can file in the order's place a confirmation of a restore, which an operator and the authority have signed and it has kept back.
`TestANodeWaitsForAnOrderWhosePlaceAKeptBackResumptionHasTaken` shows it, and is expected to fail. Three fixes were built, and run with several controllers in one process. None was kept.
Each made that test pass, and each made a sound node refuse banks when nobody lied, because another node still had an order that an override had lost.

| what was built | when it stopped an honest node |
| --- | --- |
| Chains are compared whichever restore they confirm. | With a first round of 2 and of 100. `TestOrdersFromBeforeARestoreKeepNoNodeWaiting` failed too. |
| A node's answer names the restore that its ledger shows, even before that is confirmed. | With a first round of 2 and of 100. The node with the lost order sees that restore too. |
| An answer says in which round its node's last order was signed. Chains are also compared if that is the round just before the restore's first. | With a first round of 2, which was the very next, as an operator may choose. An order from before the override then names the same round as one from after it. `TestOrdersFromBeforeARestoreKeepNoNodeWaiting` failed too. |

The honest case is `TestAnOrderThatAnOverrideHasLostStopsNoOtherNodeAfterTheResumption`. There the node with the lost order never gives way. How long a real one would hold up the others was not measured.

A fourth fix changed the format of orders. Each named the first round of the restore after which it was given, and chains were also compared if the other node's last order named the restore that this node's chain confirms.
It was run in the same way, three times. The known bug's test passed, and so did both honest cases above. It was not kept, for two reasons, each of which showed in all three runs.

- **The liar gets round it.** The operator learns of the restore from the ledger's head, which any node can write. The liar takes the restore out while the order is given, and the order then looks like one from before it.
  `TestANodeWaitsForAnOrderThatWasGivenWhileTheRestoreWasHidden` shows that. It fails with and without the fix, and is expected to fail.
- **It stopped an honest node.** An operator may give an order after a restore, and then restore again with the same first round, since no round has opened. A disk from the first try then kept a sound node waiting.
  `TestAnOrderFromARestoreThatWasMadeAgainStopsNoOtherNode` failed with the fix, and passes without it.

An order would have to name the restore on the operator's own word, and by something that no second restore shares. Every operator would then have to be told of each restore by another way than the cluster. That was not built.

## An order to resume that was kept back

A fifth fix was kept, at every size of cluster. It is the fourth, but on the node's own word. A node knows of a restore from its disk and its voter's terms, which no write to the ledger changes.
It notes where its chain ended when it learnt of that (`orders/MODEL/since-restore`). The orders after that place do not give way to that restore's `round resume`, and other nodes compare chains with it.
Both known bugs' tests pass with it, and fail without it. So does `TestAnOrderThatWasGivenAfterARestoreDoesNotGiveWayToIt`. They run in one process; we did not play this liar against real ones.

It has the fourth fix's second fault. If a restore is made again with the same first round, a disk from the first try that has other orders keeps the nodes waiting, until it is stopped. The runbook already named that cause and its remedy.
No node can tell it from the attack: the two tests write the same ledger. So we chose the wait, and `TestAnOrderFromARestoreThatWasMadeAgainStopsNoOtherNode` was replaced by one that wants no wait only with a higher first round.
The restore's random id would tell the honest case apart, but it is in the head, and the operator reads it from one node. A liar could have another id confirmed, and so pass for the honest case.

`round resume` signs at whatever end of the chain a node names, so a liar could also displace orders from before an override. A node that finds all its orders in the overridden ledger therefore lets none of them give way.

A liar that kept some order out of the ledger for the whole time from an override to its `round resume` made it look lost, and [could still displace it](#the-place-of-the-order-to-resume).

A liar could also stop both honest witnesses through their ledger, and restart the others meanwhile. So a handover now has the end of the chain, and a node goes by that, for a key and for a signature, while the other is silent (`TestOfFiveNoOrderIsHiddenByStoppingItsWitnesses`).

## The place of the order to resume

`round resume` signed wherever the node that it asked said that the chain ended. So the liar needed no node to be down, and every honest node could have the order.
It now signs only at an end that two nodes show. An honest one goes by its own orders, whatever the ledger holds, and shows none while a node that is in touch shows it a further one.
`TestAnOperatorResumesOnlyWhereASecondNodeSaysThatTheOrdersEnd` fails without that, on three nodes and on five. It checks that the liar gets no such signature, and does not play the nodes' giving way.

**What is left**, by reading. The liar needs an honest node that has never had the order, and must keep all that have it from the ledger until the resume. On five nodes those are at least two.
That looks the same as an override that has honestly lost the order with those two. The authority's confirmation still demands its newest key and all whom it has struck off.

## The attack

An independent check read the fix for false alerts, exits and endless waits in an honest cluster, also after restores and overrides and with added models, and found none.
It showed two faults in the revocations of banks that a node with an empty disk is shown. The node kept only the one with the highest place, and judged it before it had read any order.

- A liar could show a revocation that a restore had given up. That hid the true one, and was void itself, so the revoked bank was served.
- One that a revoked operator had signed kept any bank out of that node until it restarted.

The node now keeps them all, and judges each when a bank calls. `TestAShownRevocationThatProvesVoidNeitherBarsABankNorHidesAnother` fails without that.

The check also narrowed what was left, for every kind of order and every model, and with an existing etcd too (`control/hidden.go`). A node that starts tells the others where its chain ends, and they show it the signed order that comes next.
While one does, it serves no bank, neither shows nor takes orders, and signs for no round. It asks again until none does, and then checks the closed round afresh. It does not adopt that order, which may never have been filed.
`TestANodeWithAnEmptyDiskWaitsForTheOrdersThatOthersShowIt` and `TestANodeWithAnEmptyDiskSignsForNoRoundThatLeavesOutAHiddenOrder` fail without that.
`TestWhichShownOrdersAStartingNodeWaitsFor` and `TestANodeThatCannotReachTheLedgerKeepsNoneFromStarting` show that it goes no further.

That costs two optional fields in the question that nodes already ask at their start, and up to 2 s for the first calls of banks while another node hangs.
A liar that holds back a signed order can keep starting nodes waiting, until it is stopped or revoked, or another node takes an order.

A second check looked for an honest cluster that now waits for ever, and found none. It read the cases of lost orders, old disks of another history, refused orders, revoked operators, added models and a restart of all.
A node shows an order only while it can put it back. The check ran the tests of restores and overrides on real processes, and all passed. It only read the mend of the void revocations. It found three faults:

- **A liar could not be revoked.** If it showed an order that it had kept back, and all the others had restarted, none of them took any order. A node that waits now takes the revocation of the only node that shows one.
  That gives a liar nothing, since it could as well show none. Test: `TestANodeThatWaitsForAnOrderTakesTheRevocationOfTheOnlyNodeThatShowsIt`.
- **An order that breaks a rule kept nodes waiting too**, though no node could ever accept it. It is now ignored. Test: `TestWhichShownOrdersAStartingNodeWaitsFor`.
- **`/readyz` called a waiting node ready.** It now names the model, the order's number and a node that shows it. Test: `TestANodeThatWaitsForAnOrderIsNotReadyUntilTheLiarIsRevoked`.

The first two tests were seen to fail without their mends. So was `TestANodeThatIsShownAnOrderThatItLacksServesNoBank`, which tries every route, without the check of banks' calls.
[The changed tests](../checked-tests/nodes-third.md#with-the-wait-for-orders) were checked too.

A third check read these three mends, ran the test of the revocation again, and found no way to a wrong answer. A liar cannot choose the serial number that it is known by, which comes from the handshake.
An order is ignored only by the rule that a node also applies when it takes one. It noted two things, by reading, and changed neither:

- The node that `/readyz` names may be the honest one, if another keeps deleting the order. An operator who revokes it then gives the hidden order's place to that revocation. So first find out whether that order was confirmed.
- With several hidden orders, `/readyz` can say ready between the arrival of one and the next asking. Banks are still refused then.

The [wait for the others' word](#waiting-for-the-others-word) came after these checks. A further one attacked it on real processes, for harm to an honest cluster. It played no liar.

- **With one node of three revoked, a node that lost its disk waited for ever.** That is [bug 162](162-no-second-other.md), and is mended.
- These went on, each with an added model: the runbook's override with one survivor of three or of five, a restore followed by an empty disk and an old one, and new nodes after revocations.
- Rounds published when a suspension, a new quorum or a revocation was given just after they had closed, while one node was paused.

A later check attacked [the question that comes once a minute](#asking-now-and-then), on real processes with three nodes. It played no liar, and found no harm. Each node was asked for the latest round and for its readiness about three times a second.

- None refused in 140 s, during which 748 orders were given. None refused after a cluster with two models had been idle for 140 s.
- An override lost an order that only a node which was cut off still had. When that node was in reach again it exited once, and joined. The others refused nothing in 150 s.
- A node that was paused for 70 s, while two orders were given, became ready again, and a round published.
