# Bug 01: A revoked node replaces or deletes the ledger when an honest node restarts

Status: mended.

## How it showed

A removed machine was switched on again. It called the healthy voters missing, and advised an override. Once it had been overridden, one restart of an honest node
was enough: the honest nodes took its log or deleted their own, and published rounds were gone. While a node started, a revoked one could also read and write its ledger.

## The cause

Revocations were only in memory, and came from the ledger. A node opened its ports and believed its peers before it had read that. One answer of "you are no member" made it delete its log.

## The fix

- Each node keeps the signed orders on its disk, and loads them before it opens a port. It puts back those that the ledger has lost or that were overwritten.
- A disk may be old or empty, so a node that starts swaps the signed revocations with other nodes, on the ledger's peer port. That needs no quorum. It believes nobody until two have answered.
- One other node may be all that is left, and waiting for a second would stop a cluster that is sound. So after 2 s it believes that one alone, and notes so on its disk. If the next to answer shows
  that the first was revoked, the node starts again and sets its ledger aside, before any honest node has heard of that ledger. It does the same if a later greeting shows that both of two were revoked.
- A node gives up its log only when a second running member confirms that its vote has moved. A report counts only under the name in its certificate.
- A revoked node exits when two others refuse it. When one does, its `/readyz` says that, in place of the advice to override.
- Orders from before a restore give way only to a restore that an operator has signed for. The node's note of what it has vouched for follows, so it goes back to work.

Nodes cannot hold to a revocation of which none that they can reach has heard. If two have lost it and all the others are down, the revoked node is to them [like any node that lies](../../SECURITY.md#orders-that-a-node-has-not-seen).

## The tests

In `lab/fault`: `TestARemovedNodeCannotReplaceTheLedger`, `TestARemovedNodeThatStartsAgainExitsAndAdvisesNoOverride` and `TestADiskWithOrdersFromBeforeARestoreGoesBackToWork`.
In `lab/liar`: `TestARevokedNodeCannotHarmTheLedgerWhenAnotherRestarts`, `TestNodeCannotUndoAnOrderByDeletingIt` and four in `after_revocation_test.go`.
Quick ones: `TestWhomANodeThatStartsBelieves`, `TestOneNodesWordDoesNotTakeALogAway`, `TestOrdersThatTheLedgerHasLostArePutBack` and `TestKeptOrdersGiveWayOnlyToARestoreThatAnOperatorHasSigned`.

## The cost

One file is written for each order. A start takes one more call to each of up to eight nodes, and 2 s more if only one other node is up. The peer port has a new call, without which a node cannot join,
and the data folder has `orders/` and `ledger/witness`.

## The attack

Not attacked yet.
