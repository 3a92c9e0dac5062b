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

It is `transport/outflow.go`. An answer that waits gets heartbeats, so its bank sends no ping. Readers within 5 ms are never held.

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
