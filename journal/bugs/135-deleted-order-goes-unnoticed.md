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

A liar that keeps deleting an order can still [hide it from a node that starts with an empty disk](../../SECURITY.md#orders-that-a-node-has-not-seen), though the others now raise the alert.
That node lacks the order until it sees it put back. Only for a revoked bank or node is the harm prevented, and not with an existing etcd, where nodes show each other no revocations at their start.
`TestANodeThatStartsBetweenTwoDeletionsHasTheOrder` is marked as a known bug.

A fix would have a starting node ask the others for the orders beyond its own, and adopt those that continue its chain. That needs a new call between nodes, and has not been built.

## The attack

The fix has not been attacked yet.
