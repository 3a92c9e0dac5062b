# Bug 230: A node with a disk from before a restore adds new orders to its old chain

Status: fixed.

## How it showed

[The last independent check of the promises](../promise-checks.md#the-whole-check-at-83edd273) met it by chance. A script that slows the node at its start repeated it in two trials of ten, and in none of ten without the old disk.
Honest nodes logged that a node had tampered with the ledger. In one trial the status still said "A node may be lying" after every node had been restarted. No order or round was lost.

## The cause

By reading and from the logs: the node has orders that the backup lacks, and the operator's first new order comes before it has put those back ([bug 131](131-a-node-sleeps-through-an-override.md#the-attack)).
Until `round resume` it follows its old chain, and carries out further orders at the end of that. To the other nodes those records look forged.

## The fix

A node that may have to give up its kept orders first checks that the ledger's chain is a beginning of its own. If not, it answers `unavailable`, and the operator's command goes to another node.
A liar can forge the same signs, and must not be able to keep its own revocation out in that way. So at first the revocation of a node was always taken, and could still cause the false alarm.

A node now refuses that too, if it knows of the restore by what no write to the ledger can change: its voter's terms, its own note, or with an existing etcd the other nodes' word.
A liar can use that only between a true restore and its resume, and only with a signed order that it has kept back. It could already hold up the resume in that way.

## The test

`TestANodeThatIsTooLateToPutItsOrdersBackAddsNoneToThem` was expected to fail, and passes. It now also asserts the refusal, and that a node's revocation is taken.
`TestARevocationAtANodeWithOldOrdersRaisesNoFalseAlarm` was expected to fail, and passes.
