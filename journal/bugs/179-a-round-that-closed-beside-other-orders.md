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

An independent check attacked it on real processes, and found no loss, wrong answer or crash. It saw the test fail without the fix. The fix changed no existing test.

- **A node that falsely claims another chain can be revoked while it runs.** That node was a changed program, and began to lie just before a round closed. The others stopped, and named it.
  The revocation took about 3 s, and the round then published with the right average. That held with three nodes, five nodes in two groups, key holders, an existing etcd and an added model.
  It also held after all the honest nodes had restarted, which was tried with three nodes, with groups and with an existing etcd.
- The round published without a revocation too, once the liar was killed, was shut down, or stopped lying.
- The first case, with a disk from an earlier restore, passed with three nodes, with five in two groups, and with key holders.
- With five nodes and a replaced order, the runbook's steps gave a restored cluster that had the confirmed order.
- **The runbook left out a step.** If the old disk had closed the round that is now open, or a later one, it is not enough to start its node empty. The rounds stay stopped, and the status says that the ledger has lost writes.
  That is right, since a round's number would have two sums. The override that the status asks for got the rounds going, twice of twice, and the runbook now names it.

It did not try a liar that replaces an order and then silences the honest node that has it. That is [the cost](#what-it-cost) above.
