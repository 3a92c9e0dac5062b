# Bug 01: A revoked node replaces or deletes the ledger when an honest node restarts

Status: partly mended.

## How it showed

A removed machine was switched on again. It called the healthy voters missing, and advised an override. Once it had been overridden, one restart of an honest node
was enough: the honest nodes took its log or deleted their own, and published rounds were gone. While a node started, a revoked one could also read and write its ledger.

## The cause

Revocations were only in memory, and came from the ledger. A node opened its ports and believed its peers before it had read that. One answer of "you are no member" made it delete its log.

## The fix

- Each node keeps the signed orders on its disk, and loads them before it opens a port. It puts back those that the ledger has lost or that were overwritten.
- A disk may be old or empty, so a node that starts swaps the signed revocations with other nodes, on the ledger's peer port. That needs no quorum. It believes nobody until two that remember the cluster
  have answered, or all the voters that its disk knows of (`recovery.Unheard`). An empty disk knows of all the nodes in its kit. Revoked nodes are not waited for, nor those that an operator has told this node to be gone.
  An earlier mend believed a lone witness after 2 s. That is deleted.
- Two nodes that have both missed a revocation are still each other's second witness. So a node notes its witnesses before it takes a log, and through which nodes word of an override came to it, and when.
  It passes that on with the word. If a greeting shows that one of them had been revoked by then, and its own orders lack that, it starts again and sets its ledger aside.
- A node that has the revocation does not follow an override that came that way, whatever that ledger now holds. It keeps its own log, greets those nodes, and names them in its `/readyz`.
  So does one that has only been shown the revocation, if they lack it.
- A node gives up its log only when a second running member confirms that its vote has moved. A report counts only under the name in its certificate.
- A revoked node exits when two others refuse it. When one does, its `/readyz` says that, in place of the advice to override.
- Orders from before a restore give way only to a restore that an operator has signed for. The node's note of what it has vouched for follows, so it goes back to work.

## What is left

Two honest nodes that remember the cluster but not the revocation, and hear from none that has it, follow the revoked node's ledger and answer from it.
`TestTwoNodesThatMissedARevocationAnswerNothingFromTheThiefsLedger` shows this, and is expected to fail.

Take a second run, in which nobody was revoked, the nodes that know have died, and the third node is honest. The two have the same disks in both runs, and get the same messages. No rule can make them wait
in the first and go on in the second. To wait in both is to wait for every node at every start, so that one dead node of any number would keep all others from coming back. Asking for one more witness only takes one more such node.
The same argument covers two narrower cases, which have no test of their own:

- One node whose disk has gone back to a time when the revoked node was the only other voter. It looks like a restart of one of two voters while the third node is dead.
- Nodes with empty disks whose kit names no node that knows, and is not revoked.

To misled nodes, the revoked one is like [any node that lies](../../SECURITY.md#orders-that-a-node-has-not-seen). If it runs a changed program, it can hand them a forged ledger that shows no override, and that has its own revocation.
The true ledger then gives way, and is kept in `ledger/previous`. They would have the same if it had forged that just before it was revoked. Both checks also compare an operator's clock with a node's,
so a revocation that is dated later than the misleading is missed.

## The tests

In `lab/fault`: `TestARemovedNodeCannotReplaceTheLedger`, `TestANodeThatHearsOnlyARevokedOneAnswersNothingFromItsLedger`, `TestTheTrueLedgerOutlivesAThiefsThatHasTheRevocationToo`,
`TestARemovedNodeThatStartsAgainExitsAndAdvisesNoOverride` and `TestADiskWithOrdersFromBeforeARestoreGoesBackToWork`.
In `lab/liar`: `TestARevokedNodeCannotHarmTheLedgerWhenAnotherRestarts`, `TestNodeCannotUndoAnOrderByDeletingIt` and four in `after_revocation_test.go`.
Quick ones: `TestWhomANodeThatStartsBelieves`, `TestOneNodesWordDoesNotTakeALogAway`, `TestOrdersThatTheLedgerHasLostArePutBack` and `TestKeptOrdersGiveWayOnlyToARestoreThatAnOperatorHasSigned`.
`TestTheTrueLedgerDoesNotGiveWayToMisledNodes` has three routes that were found by reading: the thief has filed its own revocation, the misled node took no log, and it heard only other misled nodes.
The voters' simulation has a revoked node that overrides, in `TestDisasters`.

## The cost

One file is written for each order, and a start takes one more call to each of up to eight nodes. The peer port has a new call, without which a node cannot join. Greetings and reports name the sources of an override.
The data folder has `orders/`, `ledger/relied` and, for a moment, `ledger/misled`.

With one node of three dead, a second that comes back with an old or empty disk waits for the dead one, or for an operator. It used to go on (`TestAnEmptyDiskBesideADeadNodeWaitsAndLosesNothing`).
An override must be given on every node that is left, and on new nodes that join a lone survivor.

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

The rule that replaced the lone witness, and the sources of an override, have not been attacked yet. Since the rule, two nodes with new disks are not misled at all, so
`TestTwoNodesThatLostARevocationDoNotPassOnTheThiefsLedger` gives them old ones.
