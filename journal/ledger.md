# What the ledger holds, and how nodes follow it

**Since then:** A node follows only [its own group's](groups.md) receipts, it takes [two clocks](two-clocks.md) to close a round, and a node is marked down after 10 s.

[ledger-voters.md](ledger-voters.md) is about keeping etcd itself safe. This is about what we put in it.

## One head, and everything guarded by it

The rules need several things not to have changed: the round's phase, the placement, the incarnations of up to 100
nodes, the roster. Comparing each in the transaction is correct only if nobody ever forgets one. So there is one record,
the head, which every change but a receipt or a report rewrites, and every transaction compares its revision.

The cost is false conflicts: a node joining makes receipts in flight start again. The head changes about four times a
round, so that is rare. Receipts do not conflict with each other.

It also settles unknown outcomes. After a timeout the rule just runs again on a newer state. Either it sees its own
write, or it sends the same transaction under the same guard, and at most one of the two can apply.

## Piece hashes are in the receipt

The starting design kept only a root hash in the ledger, and the list of piece hashes in a replicated file. We put the
list in the receipt, at 32 bytes a shard.

| | list in a file | list in the receipt |
| --- | --- | --- |
| before a receipt | two more fsyncs on other nodes, then the transaction | the transaction |
| for each replica to fold | one more request a receipt: banks × nodes | nothing |
| new ways to lose a receipted update | all copies of its list | none |
| ledger bytes a round, Harrowgate (120 shards) | 30 KB | 1.2 MB |
| ledger bytes a round, 10,000 banks, 100 shards | 1 MB | 33 MB, which every node reads |

The worry was the quota, since 1,200 hashes a receipt, kept for ever, fill 2 GiB in a day or two. But a piece is a whole
shard of one update, not one ciphertext, and receipts are deleted when their round retires, usually within a second of
publication. The byte counts are arithmetic, and the file variant was not built. What it would buy is in
[scale.md](scale.md): the watch traffic grows as banks × shards × nodes.

## Following it

Every node keeps an immutable snapshot, and a watch makes the next one. Watches are where many of etcd's known bugs have
been, and one on a cut-off member is just silent. Re-reading everything as a check would cost 33 MB a time. So every
transaction also puts one key, `tick`:

- its *version* counts transactions, so a watch that skips one is noticed and the node lists again;
- its *revision*, read linearizably, says how far the snapshot must get to be current. That one small read is all that
  "latest" and "not published" need, and concurrent requests share it;
- a node reads it twice a second anyway, and restarts a watch that is behind and not moving;
- a revision lower than the snapshot's means that the ledger was restored or overridden, and the node exits.

## No leases

A lease would have been the usual way to elect a coordinator and to find dead nodes. Each election renews all leases, so
a failover takes the election plus the lease. Instead any node may take any step, and three neighbours probe each node
and mark it down after 20 s. A wrong mark only moves data.

Deadlines are measured on each node from when *it* saw the round open, and it notes that time on its disk. Nothing
compares two nodes' clocks, so skew of minutes changes nothing.
