# Bug 65: The last founder never catches up from an empty disk

Status: mended.

## How it showed

Two founders of three were replaced, and the third then lost its disk. It said that no node had a ledger, beside two that did.

## The cause

Its kit named only itself and the two that were gone, and all else that it had known was on the disk.

## The fix

The cluster knows where the node is. So the ledger's leader greets every node that is marked down, every 5 s, and a greeting carries its sender's own addresses, under the name in its certificate.

We first had each node write newer nodes into its kit. That fails with a read-only kit, and put addresses that any node can forge where a later restore picks its founders.

## The tests

`TestTheLastFounderCatchesUpWithAnEmptyDisk` in `lab/fault`.

## The cost

Such a node is found only once it has been marked down.

## The attack

By reading only: a greeting gives addresses only under the name in its certificate, and the ledger's own list overrides them. It takes a leader to greet, so while the ledger has no quorum such a node is found only by others that start.
