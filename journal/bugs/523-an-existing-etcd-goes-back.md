# Bug 523: An existing etcd that goes back takes receipts and rounds with it

Status: [a limit](../limits.md#b-most-voters-forget-together).

## How it showed

The guarantees stated it, and nobody had run it. We set a real etcd back behind a receipt, and behind a published round, while the three nodes kept their disks and were restarted.
In both cases the nodes found the loss from their own stores, and stopped the rounds. The ledger did not get its records back.

## The cause

Raft trusts a member's disk. Only the built-in voters catch up before they vote, and a node is a mere client of an existing etcd.

## The fix

None was tried. The third option would keep the records, so the loss is not shown to have no fix.

| option | why not |
| --- | --- |
| Keep the old member from voting | A client has no say in that |
| Wait until every member has a write | One dead member would stop the rounds, and all the members can go back |
| Have the nodes write the lost records again | They keep only digests of the receipts. To keep every record on most nodes' disks, and agree on them after a loss, is the built-in ledger |
| Drop the mode | It is promised, and federations may use it |

## The tests

`TestRoundsStopIfAnExistingEtcdHasLostAPublishedRound` shows the stop. `TestAReceiptOutlivesAnExistingEtcdThatGoesBack` is expected to fail.
