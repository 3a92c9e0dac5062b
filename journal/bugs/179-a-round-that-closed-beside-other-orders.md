# Bug 179: A round that closed beside a node with other orders never published

Status: mended.

## How it showed

An independent check of the [comparison of chains](135-deleted-order-goes-unnoticed.md#asking-on-and-comparing-chains) found it, on real processes. A round had its quorum.
One node then started with a disk from an earlier restore with the same first round, and the round closed. The operator did as the runbook said, and started that node empty.
All three nodes were then ready, but the round had not published a minute later, in two runs of two. With an old disk of the same history, it published.

The same check followed the runbook after a forger had replaced an order, and one node of three had lost its disk. The runbook said to empty the disks of the nodes whose orders are not the ledger's.
Those were the other two. The ledger then stopped and asked for an override, and no running node had the confirmed order.

## The cause

A node asks the others once about a closed round, and keeps their answers until it restarts or takes another order. So the word that a chain differs outlived that chain.

## The fix

If nothing else was held against the round, the node asks again once no node that answers has other orders (`forgetDifferentChains` in `control/inquiry.go`).
Any other objection is kept, so a liar cannot have a missing receipt forgotten in this way.

The runbook now says to stop the nodes that lack the confirmed order, and to restore a backup of the others. On real processes those published a round, and the restored cluster had the order.

## The tests

`TestANodeSignsOnceTheNodeWithDifferentOrdersIsStopped` fails without the fix. The case on real processes passed twice of twice with it.

## What it cost

A node that has been told of other orders at a close now signs if their node falls silent. It already did so if that node was silent at the close.

## The attack

Not yet attacked.
