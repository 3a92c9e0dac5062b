# Counting each update exactly once

**Since then:** The argument holds. But the third replica now keeps [partial sums](partial-sums.md) and not pieces, and a manifest is signed by [the replicas that added it up](trust.md), not by the node that serves it.

## The problem

A weighted sum of ciphertexts cannot be inspected. If a crash makes a node add a bank twice, or half of it, the result
still decrypts to plausible numbers: among 300 equal banks with values near 0.05, one bank moves a parameter by about
2e-4, which is inside the tolerance. So neither the server nor a tolerance check would notice. Exactly-once has to follow
from the structure, and be checked by something exact.

## Options

These were compared on paper. Only the last was built.

**A durable running sum, with a log of who is in it.** The sum and the log must change atomically, for 1,221 ciphertexts
on each of three replicas. That is a write-ahead log of our own, it rewrites the sum for every bank (twice the disk
traffic), and an old disk gives back a sum that is consistent and wrong.

**Replicating the additions through consensus.** Right by construction, but 60 GB a round would pass through one leader.

**Immutable pieces and a ledger of receipts; the sum is a cache.** The sum is a pure function of the two. The arithmetic
is exact and commutative, so replicas agree byte for byte in any order, and "recover" means "fold again". It costs
keeping every piece until the round publishes: 180 GB for Harrowgate.

## What makes it hold

- A receipt is one transaction, guarded on the head's revision and on the bank having none. The close rewrites the head.
  So every receipt is either before the close or impossible, and the close needs no list.
- A receipt names its pieces by hash. An equivocating bank can put different bytes on different replicas, and only those
  that two replicas acked can be in a receipt. The third sees that it lacks that hash and fetches it.
- Acks are signed by a key that lives only in one process, and is entered in the ledger when it starts. The guard on the
  head therefore also covers "these acks are from disks that have not been swapped since".
- Publication needs the same result from two replicas *and* the fingerprint of the stored sums to equal the weighted sum
  of the receipts' fingerprints. The second check is for bugs, which all replicas would share.

## Choices along the way

**The manifest is derived, not stored before publication.** The first design wrote it to three nodes and then named it
in the ledger, which puts a replication between the close and the publication. But it is a pure function of the receipts
and the results, and both are in the ledger already. So the publish transaction holds only its hash, any node rebuilds it,
and three archivists write it afterwards. The receipts are deleted only when they have. A node signs it when it serves it,
so no signed manifest can exist for a round that did not publish.

**A replaced replica deletes nothing.** The rule "give up a shard once the successor has everything" needs a handover
protocol, and it has a trap: three replicas cut off together are all replaced, return, see that they are no longer
placed, and delete the only copies. Instead files are deleted only when their round retires or expires, and a round
remembers its former replicas as places to fetch from. The cost is some disk for one round, or for the retention period.

**Results are reported through the ledger.** Sending them to a coordinator saves one ledger write for each node, but needs
a coordinator, with a lease and a failover delay. With reports in the ledger, publishing is a pure rule that any node
can apply. Nodes take turns 40 ms apart, so a dead first node costs 40 ms.
