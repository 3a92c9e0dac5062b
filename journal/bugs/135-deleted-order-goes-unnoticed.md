# Bug 135: An order that is deleted from the ledger can go unnoticed

Status: partly mended.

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

## What is left

A starting node waits 2 s for each other node, and then goes on without its answer. A node that has not joined, or cannot reach the ledger, shows no order: a restore may have given that up, and nobody would put it back.
So a liar that keeps deleting an order can still [hide it from a node with an old or empty disk](../../SECURITY.md#orders-that-a-node-has-not-seen), if no node that has it answers one of that node's questions in time: the first, or any later one while it waits.
It can bring that about by making them restart. It can also file in the order's place another signed one that it has kept back.
In an added model, a node does not wait for an order whose operator the first model has revoked since, nor therefore for those after it.
`TestANodeThatStartsBetweenTwoDeletionsHasTheOrder`, whose node hears from no other, is marked as a known bug.

To close the first, a starting node would have to wait for all the others, and believe those that cannot reach the ledger. One dead node or one disk from before a restore would then keep an honest cluster from starting. That was not built.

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
