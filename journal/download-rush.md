# The download rush

**The problem.** With 10,000 banks, most of the added wait is the download. On [separate machines](separate-machines.md) its slowest banks took
twice as long as the median. One machine never showed it, because nothing there drops a packet for lack of room.

**How it was found.** Six nodes got Network's load for each node, with a count of every call and every new connection by its cause, and the kernel's figures for each socket.
Five seconds after the publication a node had about 860 connections with 400 KB in flight each, and half of them were waiting for a retransmission timeout.
The banks took that silence for trouble, and opened more connections to ask about it than they had opened to download.

| for each bank | new connections |
| --- | ---: |
| shards | 2.9 |
| pings to a silent node, its site's other nodes, and the rest | 8.2 |
| asking every 6 s whether the cluster had lost pieces | 3.0 |

## The options

| option | verdict |
| --- | --- |
| so many answers at a time | A write ends when the kernel has the bytes, and not the reader. Waiting for the reader would let slow banks hold every turn. Not built |
| a limit that shrinks on loss | A bank's own narrow link loses packets too. Not built |
| **a limit on the bytes really in flight** | A slow reader has few, so it takes up little. Each connection counts by its bytes over its round trip, against twice the rate that has lately been acknowledged |

It is `transport/outflow.go`. An answer that waits gets heartbeats, so its bank sends no ping. Readers within 5 ms were never held at first, but [now are](#near-readers).

## What it gave

2,000 banks downloaded 10 MB each from six nodes of two cores, with 12 generators. Only 30 banks uploaded, so that the rush was timed alone. The builds differed only in the least limit.
Each ran once for three rounds, one after the other on the same shared machines, so a difference of a second may be the hosts'.

| added wait, s | no limit | 600 MB/s | **1,200 MB/s** |
| --- | --- | --- | --- |
| median | 11.3, 10.5, 10.8 | 13.0, 12.0, 11.9 | 11.0, 11.1, 10.9 |
| p99 | 15.4, 12.7, 13.5 | 16.2, 13.3, 13.4 | 12.4, 12.5, 12.3 |
| longest | 16.8, 16.6, 14.6 | 16.6, 13.7, 13.7 | 13.6, 13.7, 12.5 |
| the nodes' core-seconds | 62, 58, 60 | 58, 53, 51 | 54, 56, 55 |

So the gain is a tenth at the p99, and none at the median. After whole rounds, 600 MB/s took the packets that a node sent again from between 10,000 and 53,000 to between 3,000 and 6,000,
and the last bank's download from 21 s to 15 s, but the p99 from 13.8 s to 14.7 s. No limit above 1,200 was tried.

Three smaller changes at the bank were in all the builds, and were not timed apart.

- It asks about lost pieces only when a node has refused a shard, or nothing has arrived for 18 s.
- Before it asks a further node, it allows for how slow handshakes have lately been. With starved nodes on one machine, that took the waits for a manifest that were moved from 1,272 to 450, in one run each. Connections fell by only 5%.
- Where pings are slow, it doubts a whole site only once the first ping is late.

## Wrong guesses

- That the second attempt at a TCP connection made the 12,000 unfinished handshakes on each node. Those attempts never reach a handshake.
- That etcd's compactions were a cost. They took 22 s by the clock, and almost no processor time: the leader was starved.
- The first trial of the limit showed no gain. It had three generators, and plain TCP then showed that one of them could take in only 200 MB/s.
- That ending the retransmissions would halve the download. Packets that are dropped early cost the links little.

## Near readers

On six machines in one place, the ledger stalled for up to 4 s while 300 banks fetched 34 MB each, and [held an election](ledger-failover.md#following-the-round-trip). Those readers were near, so all 1,800 answers went at once.
Raft's messages then wait behind them twice: in the link's queue, and among the goroutines that want a processor.

A near reader now counts as 5 ms away, which lets 16 large answers go at a time, or more on a link that has shown that it can. An answer also counts while it waits for the processor.
Bytes count for at most 16 times their real rate, so that slow readers with long queues at their own end cannot take all the turns.

These are three alternating runs of that download on an idle machine. All traffic shared one queue of 20 Gbit/s and 200 MB, in which the 10.1 GB need 4.05 s. The new side also has the next section's change.

| | before | after |
| --- | --- | --- |
| the slowest of ten linearizable reads a second, s | 0.68, 0.70, 1.10 | **0.14, 0.15, 0.17** |
| packets dropped | 32,000; 26,000; 31,000 | **0** |
| p99 added wait, s | 4.20, 4.10, 4.25 | 4.88, 4.69, 4.46 |
| GB through the queue, with four uploads | 12.6 | 13.3 |
| the nodes' core-seconds | 28, 29, 30 | 36, 34, 36 |

So the ledger stays quick, but **the download took a tenth longer** there. We did not find what the further 0.7 GB are, which explain half of that. The banks made about as many requests.

## Each node by its speed

A node that had finished its own shards left its place in the bank's window to a second request at a busy node. That tied shards to the slowest node, and cost a handshake.
Now such a shard waits for whichever of its replicas is free first. A free node also helps the one that is furthest behind before it finishes its own shards, since in the end only two others could.

These are from a model of one bank with 48 shards, in `remote/schedule_test.go`. They are its time over the least that the speeds allow.

| the six nodes' speeds | before | helping early | and no second request |
| --- | --- | --- | --- |
| equal | 1.00 | 1.00 | 1.00 |
| one at a half | 1.38 | 1.38 | 1.15 |
| two neighbours at a half | 1.25 | 1.04 | 1.04 |
| three neighbours at a half | 1.31 | 1.31 | 1.31 |
| one at a fifth | 2.49 | 2.06 | 1.08 |
| rising from 1 to 1.9 | 1.26 | 1.24 | 1.09 |

Three slow neighbours gained nothing. A bank does not yet hold back its last shards from a slow node that is free.

On twelve separate machines in three sites, five nodes were half idle from 1.5 s after the publication, while four or five stayed full until 3.5 s. Shares by speed had made the [two halves of the nodes](orderly-download.md#twelve-nodes-and-no-groups) unequal.
So a bank with room in its window now turns to a replica that it has not asked, if a node is three requests behind. In a model that took a download with one overloaded node from 1.2 s to 1.0, and gained only 2 to 5% with random speeds.
To use all twelve nodes from the start would spread the load better, and costs the open files that the halves were made to save.

**What stands in the way** is the price of a byte. In a local profile the cipher was two fifths of what serving costs, the write to the kernel two fifths, and a copy inside TLS a tenth. Together that was about 0.8 core-seconds a GB, and the separate machines' network takes another 2 to 2.7.
