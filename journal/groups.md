# Groups of banks

## The problem

At 6ec6afc every node took a piece of every bank's update and read every receipt. A compact bank cost 0.2 node core-seconds
on 3 nodes and 0.73 on 99, so adding machines made each bank dearer. The extra was handshakes, requests, acks and ledger
events, none of which depends on the size of the update.

## The design

A round has one or more groups. Each group has its own nodes, three or a few more, and its update is sharded over those by
ciphertext index. A bank uploads to its group and downloads from it. After the close, three *result replicas* for each shard
add the groups' sums and shrink the total. From there on nothing is new: one report for each node, one manifest, and one
transaction that publishes.

## Why it is safe

This argument was written before the code.

1. **A bank counts at most once.** Its group is its place on the roster, modulo the number of groups. Neither changes while a
   round exists. So a bank has one possible receipt key, and the receipt's transaction requires that key to be absent. A
   node of another group refuses its pieces and its claim.
2. **The bank set is frozen by one transaction.** Every receipt, in every group, is guarded by the ledger's head, and the
   close rewrites the head.
3. **A node that sees the close has all of its group's receipts.** It follows the shared records and its groups' records in
   separate streams. Every transaction that changes the head also writes one key in each group's stream, and a node applies such a
   transaction only when it has arrived in all the streams that the node follows.
4. **A round never closes early or without a quorum.** A node counts its own groups' receipts, and believes the other
   groups' announcements. Those can only be too low, because receipts are never taken back.
5. **Each group's sum covers exactly that group's receipts.** A replica names the receipts in its sum by their number and by a
   hash of their entries. A result replica takes a sum only if two different nodes name the same bytes, and the same hash
   as the group's final list in the ledger. The manifest is made from those same lists. Any node can write such a list, so
   for another group's sum both nodes must have signed it as final, even if it is empty ([bug 12](bugs/12-forged-summary.md)).
6. **A group's sum cannot be added twice or left out unnoticed.** The fingerprint of the total must be the weighted sum of the
   fingerprints in all the lists. Each result replica checks its own shard, and the transaction that publishes checks the whole.

## Options

- **Let a bank choose or change its group.** That balances load at every instant, and lets a bank leave a slow group. But a
  bank could then hold acks from two groups, a duplicate could be anywhere, and its pieces would have to be sent again. We move the
  group's *nodes* instead, which [partial sums](partial-sums.md) make cheap. Fixed groups of 200 banks or more are balanced under
  any pattern of arrivals that is not correlated with the roster's order modulo the number of groups.
- **A hash of the bank's name** in place of its place on the roster. With 33 groups of 303 banks, the largest would be expected to
  have about 12% more than its share (derived), and the slowest 1% of banks are in the largest group.
- **Let every node follow every receipt, in batches.** At 10,000 banks in two minutes on 100 nodes, each node commits less than one receipt
  a second, so there is nothing to batch without a central batcher. Every receipt would still be sent to 100 watchers.
- **Always one group for each three nodes.** Adding the groups' sums moves one whole sum for each group after the close, while
  every bank waits: 100 MB a group in the standard profile. With few banks that costs more than it saves, so a
  group has at least 200 banks, and Harrowgate is one group.

A round has at most 50 groups, because the transaction that retires it makes two changes for each, and etcd allows 128 by default. Beyond
150 nodes the groups grow instead.

## What it gave

On 100 virtual machines with 10,000 compact banks, at 71ee04a, a bank cost 0.27 core-seconds where it had cost 0.73, and the receipt wait fell from 10.6 s to 0.7 s.
Smaller uploads and partial sums came in the same period, so groups do not earn all of that. What they do earn is that the cost no longer grows: with the same load
on a node, a bank cost 0.31 s on 10 machines.

We had aimed at 0.18 s, and guessed that a bank would cost the same on a lightly loaded node as on a busy one. It does not: on 40 machines it cost 0.20 s.
A node of the 100 is about 90% idle, and in its profile system calls took 25% and Go's scheduler 14%, against 12% for the cipher, 6% for hashing and 6% for adding.
Handshakes and signatures were about 1% each. Each group also stores a partial sum every 5 s however few banks it has, so more groups mean more of those.
[cost-of-a-bank.md](cost-of-a-bank.md) has what else we found.

## Why the download is slower with 10,000 banks

All banks download at the same moment, so the wait is set by the bytes that each machine must move, and not by the bytes of one bank.
With 300 compact banks on 6 nodes a node sends 0.5 GB, and the added wait was 2.3 s. With 10,000 on 100 it sends 1.1 GB, and on 40 it sends 2.6 GB: the waits were 9 to 11 s and 17 to 20 s.

That does not explain all of it, so we moved the same bytes over plain TCP, once, on the same 95 nodes and 88 generators. Each of 10,000 readers
took 3.4 MB from each of three nodes, on connections that were already open. The median reader needed 3.9 s, the 99th percentile 5.9 s, and the slowest 9.6 s.
So even without TLS these machines gave the slowest readers only 180 MB/s a node when all were busy at once.

Of our 11.1 s, then, about 5.9 s is the network, and 1.2 s is adding the groups' sums and publishing. The other 2 to 4 s, depending on the round, are ours.
TLS, hashing, the manifest and 36 requests for each bank are the candidates, and we have not measured them apart. An operator who needs a shorter wait can add
nodes, or put a cache in front of them, which we [later removed](orderly-download.md#the-cache).
