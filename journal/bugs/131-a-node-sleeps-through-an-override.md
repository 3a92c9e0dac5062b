# Bug 131: A node that sleeps through an override answers from the lost ledger

Status: mended.

## How it showed

An independent check ran six nodes, and paused the one without a vote. It had seen an order and a round that the five voters then lost. The operator overrode with `--first-round`, which with five voters waits for no other node, and resumed.

When the sixth node woke, it called the open round `abandoned`, and served the manifest of a round that had been given up. The status said that 97 manifests were lost, and showed that node as fit.
It would have stayed so until its next restart. Banks believe neither answer from one node, but two nodes can be in that state.

## The cause

A node exits if the ledger's revisions go back. An override makes them leap ahead instead, so the node read the new ledger, and kept its orders, which no running node ever gives up.
The order to resume had the place of a lost one, and so looked forged. Only a starting node lets kept orders give way to a restore.

## The fix

A node that has seen both the leap and a new first round exits if the ledger has another order in the place of one of its own, or lacks its incarnation. It does so before it shows that view to anybody.
Its supervisor starts it again, and it then catches up as any node with an old disk does. No node can forge the leap, and a node that keeps nothing of the lost history runs on.

A first form of the fix made every running node exit, and only if it saw both signs at once. `TestFourVotersFromBeforeAnOverrideWaitForTheFifth` showed that. It has since been [changed](../checked-tests/ledger-third.md), and no node runs through its override.

## The tests

`TestANodeThatSleptThroughAnOverrideKeepsNothingOfTheLostLedger`, which fails without the fix. It has the lost incarnation too, which was found by reading. The case on real processes was run again.

## The cost

One restart of such a node, which is one more reason for a node to exit.

A restore does not make the revisions leap. It requires that no node of the old cluster still runs.

## The attack

An independent check asked whether the exit can loop, or be brought about by a liar or in an honest cluster. By reading, it cannot loop: a node that starts has seen no new first round, and only an override makes a leap.
It found two faults on a simulated clock. A second check read their mends, and found no loop and no needless exit.

- **A liar could use the leap of any earlier override.** Even a node that started after the override sees it, at the first change of the head. The liar forged the rest at any later time, and each node exited once.
  A node now forgets the leap once no restore awaits `round resume`. Test: `TestALiarCannotUseAnOldOverrideToStopANode`.
  Until then a liar can still have it exit once. That is no new power, since [it can make nodes restart](../../SECURITY.md#orders-that-a-node-has-not-seen) by making the ledger go back.
- **A node that started after the restore or override could go wrong in the same way.** It had kept a lost order, and the operator's next one came before it had put that back. It then called the open round `abandoned` until it was restarted.
  It now exits once it sees an order to resume that its next start will give way to, which takes an operator's signature. Test: `TestANodeThatIsTooLateToPutItsOrdersBackGivesThemUp`.
  A node whose orders the restored ledger merely continues does not exit. `TestANodeWhoseOrdersTheRestoredLedgerContinuesRunsOn` fails without that condition.
