# Bug 307: On steady slow links, a receipt comes long before the third disk

Status: fixed.

An independent tester of the whole cluster under load found it ("record 1"). Five healthy nodes had links of 25 Mbit/s, and one bank sent 200 MB. Two disks were lost 12 s after its receipt, and the cluster had no copy left of some shards.

## The cause

A bank was let go on a forecast of when its update would reach a third disk. Until a checkpoint had been timed, the time to copy one piece stood for all the sums that the standby still lacked.

## The fix

The forecast is deleted. A bank takes its receipt only once three nodes have signed, for each shard, that their own disk has the update. [The design](../three-disks.md) has the options and the cost.

## The tests

`TestTwoDisksThatAreLostAsSubmitReturnsTakeNothing` uses the real client, and deletes two nodes' stores and the bank's state as `Submit` returns. The other tests in `client/three_disks_test.go` cover slow and draining replicas, duplicates, cut links and a node that lies.

## The attack

An independent tester destroyed two disks as `submit` or `fetch` returned, in 44 rounds with slow links and with paused, dead or restarted nodes, and also with a large model, key holders and a drain. No update or result was lost, but an interrupted drain left the ledger with three votes.

It found one new stop. It cut two sites from each other, and the banks from the third. No node that a bank could reach then heard all three replicas. The bank now also combines the signatures that different nodes collect (`TestABankGetsItsReceiptThoughALinkIsCut`).
