# 10,000 banks on 100 nodes

**Since then:** Banks are now divided into [groups](groups.md), so a node neither meets every bank nor reads every receipt.

The cheap way to look is 100 node processes and a small model on one machine (`workloads/one-machine-network.toml`). Ours
had 32 cores, was shared with other work, and had a load average of 110 to 760 throughout. So times here say little, and
counts, profiles and the ways of failing say more. The starved machine was useful: it did to the client what a real
overload would.

## What broke

### Routes ran together

To save handshakes, a bank with few shards a node picked a replica and stayed with it for as many shards as it could,
starting at a random shard. That looked even, and on 30 nodes it was. But with fewer shards than nodes the ring has gaps,
and at a gap two banks that were out of step fall into step and never part. Routing 10,000 banks over the real placement:

| nodes, shards | mean requests a node | median node | busiest node | nodes that a bank meets |
| --- | ---: | ---: | ---: | ---: |
| 30, 30 | 10,000 | 10,101 | 10,221 | 10 |
| 100, 100 | 10,000 | 9,988 | 10,206 | 34 |
| 100, 77 | 7,700 | 1,458 | 29,320 | 31 |
| 100, 77, now | 7,700 | 6,667 | 10,000 | at most 38 |

77 shards is exactly the compact model of 5 million parameters. Its downloads would have taken three times as long as
they need. Now each shard's replicas are put in three lanes, a node keeps its lane from shard to shard, and a bank keeps to
one lane. Every replica serves exactly a third of the banks, and a download resumes the upload's TLS sessions. A random
ranking of nodes for each bank would be as even, but meets about half of the nodes instead of a third; it was not built.

### At 1,000 banks: the client made overload worse

With 41 shards, the round had 298 receipts after 141 s and never recovered. The generator held 18,000 connections, nearly
all idle, and half of its CPU went into dialling. Three things fed each other:

1. A call that is silent for 0.7 s pings its node, and gives up if the ping takes 1.3 s more. That patience grew for a slow
   node, but a bank calls each node only two or three times, so it was always learnt too late. A piece that was given up is
   then asked for at the next replica, which answers `not_held`, and is sent again. That was the flood of `not_held`.
2. Choosing a node looked at all 100, and looking at a suspect one pinged it.
3. Each ping left its connection open. At the limit of 20,000 files every call failed, so every node became suspect.

Now a bank's connections share what they learn (`api.Pace`): once two nodes have been slow, all get longer. One slow node
does not count, so a paused node is found as quickly as before. Any answer or finished handshake is a sign of life, a node is
looked at only when its turn comes, and a ping to an unused node closes its connection. On the same workload, with the
machine still saturated, the round published after 50 s with 807 banks, and 127 of about 41,000 pieces met `not_held`. The
other banks were left out for lack of CPU: the nodes alone used 885 core-seconds.

### Every receipt woke every waiting bank

A request for a manifest waited on any change to the ledger. That is banks × banks ÷ 2 wake-ups a round, 50 million at
10,000. They now wait for the head, which changes a few times a round. This one was found by reading, and not measured.

### At 10,000 banks: the generator

With 16 shards and 660 stragglers, one generator got 4 cores, fell behind, ran out of files and had 2,109 receipts when
about 7,000 were due. The workload in the repository is what this machine could carry: 8 shards, 55 banks a second.

With that, receipts kept pace with arrivals for 180 s, through a kill. The median receipt wait was 0.16 s, the ledger reached
8.6 MB with no election, and the round published 0.2 s after its close by the nodes' clocks. But 10,000 waiting banks with a
ping each are 20,000 sockets. The generator hit its limit and left out 13 banks that began in the last seconds. It now
makes banks take turns at waiting and uploading, as it did at downloading, and its report says when it had to.

The next run passed every check (one run, at a load average of 110 to 340):

| | |
| --- | --- |
| banks in | 9,967: all but the 33 that could not finish |
| receipt wait | median 0.06 s, p99 0.47 s, worst 6.5 s |
| close to publish | 0.18 s |
| added wait | median 21 s, p99 37 s: one generator reading 8.4 GB, 79% of it manifests, in turns |
| nodes | 2,407 core-seconds, 240,108 fsyncs, at most 328 MB resident |
| ledger | 12 MB, no election |
| `not_held` | 359, about as many as the banks that chose the killed node before it was replaced |

Only 1,000 banks at a time waited for the manifest, so this run does not show the nodes under all 10,000 polls. The run before it
did.

## What grows, and did not matter yet

For 10,000 banks, 100 nodes and 77 shards. The counts are arithmetic.

| what | grows as | a round | a node |
| --- | --- | --- | --- |
| TLS handshakes | banks × nodes ÷ 3, twice | 670,000 | 6,700 |
| acks signed | banks × shards × 3 | 2.3 million | 23,000 |
| acks verified | banks × shards × 2 | 1.5 million | 15,000 |
| fsyncs | banks × shards × 3 | 2.3 million | 23,000; pieces are records in a few files |
| ledger writes | banks + nodes | 10,000, of 2.6 KB | |
| receipts watched | banks × nodes × shards | 2.6 GB, sent by 5 voters | 26 MB |
| manifests served | banks² | 7.3 GB, beside 112 GB of aggregate | 73 MB |
| polls for the manifest | waiting banks ÷ 1.5 s | up to 6,700 a second | 67 a second |
| probes | nodes × 3 | 300 a second | 3 a second |
| an operator's status | nodes | 100 calls from one node | |
| joins | nodes², since each rewrites the head | once | 100 nodes were ready within 10 s of the deal's start |

At 55 receipts a second, a node that held no shard used 4% of a core, for the watch, the waiting banks and the probes. A
voter that also held a shard used 42%, and the largest part of that was writing to the 20 or so nodes that follow it.

## On paper: 1,000 nodes and 100,000 banks

This was written before there were groups. [cost-of-a-bank](cost-of-a-bank.md) works it out again.

In the order in which they would break, for a round of two minutes:

1. **Every node watches every receipt, and a receipt has a hash for each shard.** With 1,000 shards that is 32 KB, so 3.2 GB
   a round. It nearly fills the ledger's 4 GB, asks etcd for 27 MB/s of writes, is more memory than a node should use, and
   sent to 1,000 nodes it is 3.2 TB, or 5 GB/s from each voter. Even with 77 shards it is 430 MB/s from each. A replica needs
   only its own hashes. So the receipt would hold a Merkle root, each replica would keep its piece's path, and receipts
   would reach nodes in batches through a tree. That is 100 bytes a receipt. It changes the argument that a receipted piece
   can always be checked, so it is a new design and not a tuning.
2. **Too few shards.** 77 ciphertexts can occupy 231 nodes at most, and each would take 91 MB/s from banks. Smaller
   ciphertexts make pieces too small for their requests. The way out is to cut the banks into groups as well, each with its
   own replica sets, and add the groups' sums. That also keeps a bank's handshakes at 30 and its claim at 77 shards.
3. **The manifest.** 7.3 MB to each of 100,000 banks is 730 GB, two thirds as much as the aggregate, and the archive grows
   by 1.15 TB a year with its copies. A bank could check its own entry by a Merkle path, but decrypting
   takes the list of banks and weights, so that list would have to be sent as changes from the roster.
4. **The head** lists all nodes, about 300 KB, and every join rewrites it for every watcher: 300 GB for a cold start, and each
   one makes the commits in flight start again. Nodes would need keys of their own.
5. **Repair** fetches one piece at a time and sorts what is still owed after every four. 100,000 pieces would take 20 minutes.

Groups of banks cure 1 and 2 together if each group has a ledger of its own: ten clusters like today's, and a step that adds
their ten sums.

## On 100 virtual machines

[docs/performance.md](../docs/performance.md) has the figures. Nothing new broke outright, and two things showed.

**One slow machine.** In the first run of `network.toml`, p99 receipt wait was 2.3 s in round 1 and 23 s in rounds 2 and 3.
One node of the 100 had given nearly all the `overloaded` answers, and banks sat in its queue for the full 20 s although the
shard's other replicas were free. With a 4 s queue the worst round had 6.9 s, at the price of a higher median (up to 4.7 s, from
1.6 s). That first run did not count in any case: its kill never fired.

**The download is the added wait.** 10,000 banks fetch 119 GB at the same instant, which takes 13 to 18 s, or about 80 MB/s from
each node. That is under half of what a node serves to 300 banks. Each bank makes about 30 handshakes for 11 MB, and we suspect
those, but did not profile it. The sum itself is ready 0.2 s after the close.
