# Bug 230: A node with a disk from before a restore adds new orders to its old chain

Status: open.

## How it showed

[The last independent check of the promises](../promise-checks.md#the-whole-check-at-83edd273) met it by chance. A script that slows the node at its start repeated it in two trials of ten, and in none of ten without the old disk.
Honest nodes logged that a node had tampered with the ledger. In one trial the status still said "A node may be lying" after every node had been restarted. No order or round was lost.

## The cause

By reading and from the logs: the node has orders that the backup lacks, and the operator's first new order comes before it has put those back ([bug 131](131-a-node-sleeps-through-an-override.md#the-attack)).
Until `round resume` it follows its old chain, and carries out further orders at the end of that. To the other nodes those records look forged.

## The fix

None has been tried, for lack of time. Such a node could refuse orders until the resume. But a liar can forge the same signs, and must not be able to keep its own revocation out in that way.

## The test

`TestANodeThatIsTooLateToPutItsOrdersBackAddsNoneToThem` is expected to fail. It shows the false sign of tampering on a ledger in memory.
