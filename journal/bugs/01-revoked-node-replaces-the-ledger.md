# Bug 01: A revoked node replaces or deletes the ledger when an honest node restarts

Status: partly mended.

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

## What is left

A node cannot hold to a revocation of which none that it hears has heard. It takes a revoked node that still runs, and an honest one that lacks the order because its disk is old or empty, or because it was down.
If that one hears only the revoked node, or that and another like itself, it follows the revoked node's ledger and answers from it. `TestANodeThatHearsOnlyARevokedOneAnswersNothingFromItsLedger` shows this, and is expected to fail.

Such a node sees exactly what it would see if nothing had been revoked and the other machines were lost, as when new nodes join the one survivor of an override. Waiting for more witnesses would stop that cluster for good.
So the 2 s decide only when the node goes on, and no longer wait would tell the two cases apart. We found no fix for that time, short of an operator's signature at every such start.

When a node that knows better comes back, the misled ones usually set the ledger aside. These cases are not caught, by reading: the thief has filed its own revocation in its ledger, the misled node was given no vote
and so took no log, or it took the log while both its witnesses were honest nodes that had been misled themselves. The true ledger can then give way, and is kept only in `ledger/contradicted-*` or `ledger/previous`.

## The tests

In `lab/fault`: `TestARemovedNodeCannotReplaceTheLedger`, `TestARemovedNodeThatStartsAgainExitsAndAdvisesNoOverride` and `TestADiskWithOrdersFromBeforeARestoreGoesBackToWork`.
In `lab/liar`: `TestARevokedNodeCannotHarmTheLedgerWhenAnotherRestarts`, `TestNodeCannotUndoAnOrderByDeletingIt` and four in `after_revocation_test.go`.
Quick ones: `TestWhomANodeThatStartsBelieves`, `TestOneNodesWordDoesNotTakeALogAway`, `TestOrdersThatTheLedgerHasLostArePutBack` and `TestKeptOrdersGiveWayOnlyToARestoreThatAnOperatorHasSigned`.

## The cost

One file is written for each order. A start takes one more call to each of up to eight nodes, and 2 s more if only one other node is up. The peer port has a new call, without which a node cannot join,
and the data folder has `orders/`, `ledger/witness` and `ledger/relied`. The last is written each time that a node takes another's log.

## The attack

An independent check read the greeting, the kept orders and the recovery, and found four faults. Each has a test that was seen to fail without its mend. A second check read these further mends, for an honest node that sets a sound ledger aside and for a damaged `relied` note, and found nothing new.
It ran three tests of disks from before a restore on real processes, and the tests of deleted orders in `lab/liar`. It tried no new attack on running nodes.

- **Two nodes with new disks were each other's second witness.** Both took the thief's ledger, and when the third node came back it gave up the only true one for theirs. A node now notes whom it has heard, and when,
  before it takes a log. It sets that ledger aside if a greeting shows that one of them had been revoked by then, and its own orders lack that. The note outlives a restart, which used to make it forget a sole witness too.
  This compares an operator's clock with the node's. If they differ, a revocation is missed as before, or a log is set aside without need.
  `TestTwoNodesThatLostARevocationDoNotPassOnTheThiefsLedger` on real processes, and more cases in `TestWhomANodeThatStartsBelieves`.
- **A revoked operator and one node could take back any order, even that revocation.** The node forged a restore, the revoked kit confirmed it, and kept orders gave way at each node's next start.
  A confirmation now counts only from an operator whom the kept orders have not revoked. `TestARevokedOperatorCannotSignItsRevocationAway`
- **A revoked operator's signature could make a node set its ledger aside**, by revoking its sole witness in a greeting. `TestWhichShownRevocationsANodeBelieves`
- **One disk from before a restore could have a sound node shut out**, by showing a revocation that the restore had given up. Such an order now gives way to a confirmed restore, as the others do. The same test.

By reading only:

- Orders that are put back after a restore or an override cannot confirm it, since an earlier confirmation names a lower round. They never overwrite another signed order. Of two competing chains the ledger keeps the first,
  and a running node that has the other needs a restart.
- A node takes a leader's copy on that one node's word. A revoked leader is the case above. One that is not revoked can [write to the ledger](../../SECURITY.md#orders-that-a-node-has-not-seen) anyway, so a second word would add nothing.
- A node that has kept back a signed revocation, which was never carried out, can show it. That shuts its subject out of another node's ledger ports until a restart, and can make that node set its log aside.
