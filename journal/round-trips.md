# What a bank waits for at the end of a round, and from far away

## A node that stops at the close

With a node paused at the close, a bank could lose three waits in a row. They are read from the code.

| wait | before | now |
| --- | --- | --- |
| its request for the manifest is at that node | the rest of a 1.5 s poll, and 2 s for a ping to fail | a missed pulse: at most 0.9 s and three round trips |
| a shard is asked of that node | 2 s for a ping to fail | moved once the others are in: 0.4 s and three round trips at the least |
| its placement is from the start of its wait | a replaced node's whole share fell on the other replica | asked for again when a pulse names one of its nodes |

The nodes' own waits were left alone: a new leader takes [0.8 s](ledger-failover.md), a standby takes over after 0.65 s, and turns at a step are 40 ms apart.
They overlap with the bank's.

Shorter polls would have found a stopped node as soon, but each is a request to authorise, meter and refuse, and thousands of banks wait for
minutes. So a poll now lasts 6 s, and the node sends `102 Processing` meanwhile: every 3 s, and every 0.4 s when the round is about to end. A
node whose view is over 2 s old falls silent. A bank's patience doubles with each move, so that banks do not chase round an overloaded cluster.

`harrowgate-endgame.toml`, cut to 60 banks and 600,000 parameters on 9 nodes of one shared machine, gave these p99 added waits:

| | leader killed, paused at the close | leader killed, paused at publication | replica paused at the close | replica killed at publication |
| --- | --- | --- | --- | --- |
| before | 0.5, 3.5 s | 0.9, 2.4 s | 2.9 s | 0.5 s |
| after | 0.8, 1.4 s | 0.4, 0.6 s | 2.1 s | 0.3 s |
| after, on a far busier machine | 1.6, 2.6 s | 0.7, 1.9 s | 2.8 s | 2.0 s |

## Round trips

These are counted for a compact update on 12 nodes, which was 12 pieces and is now 36. The cost of a body is from the next table.

| step | before | now |
| --- | --- | --- |
| begin: TCP, TLS and the request | 3 | 3 |
| pieces | two waves of 2 + 10, each on new connections | 12 connections at once: 2, and three waves of 1.3 |
| commit | 3, on a new connection | 1, at the node that was quickest |
| **submit** | **30** | **10** |
| the manifest arrives | 0.5 | 0.5 |
| shards | 2 + 7 to 10 | two waves of 1.3, on connections opened beforehand |
| **fetch, from the publication** | **10 to 13** | **3** |

A lost first packet also cost a whole second, in one connection of fifty. A second attempt now starts after 250 ms.

Only a bank whose round trip is over 50 ms starts wider or connects early. It connects early only if a pulse invites it, which a node does when
the round is about to end and all banks together would need at most 2,048 connections at a node. So 30,000 banks open none early, and each makes one
handshake fewer for its commit.

## What we guessed wrong

We expected handshakes and TCP's slow start to be the cost. Cutting handshakes and waves left the added wait at 8.5 and 10.8 s, against 8.1 and 14.8 s. So we
timed a bare connection, at 150 ms with 1% loss each way and BBR. The table has the median of 100, for a connection's first body:

| | 433 KB, MTU 60,000 | 1.3 MB, MTU 60,000 | 433 KB, MTU 1,500 |
| --- | --- | --- | --- |
| as the kernel has it | 976 ms | 1,576 ms | 1,397 ms |
| CUBIC | 919 ms | 1,240 ms | 1,696 ms |
| smaller segments | 837 ms | 1,160 ms | 1,354 ms |
| a wide receive window from the start | 154 ms | 384 ms | 1,436 ms |

With large packets the limit was the *receiver's* first window. Nodes and banks now offer 512 KB. **With packets of 1,500 bytes this gains nothing**, because slow
start is then the limit, and a first piece takes nine round trips.

## Figures

Twelve nodes and 60 or 100 banks on one shared machine, with a program that delayed and dropped their packets, at MTU 60,000. Each figure is the p99 of one round.

| | added wait | receipt wait |
| --- | --- | --- |
| before | 8.1, 14.8 s | 7.1, 16.0 s |
| with the wide window | 9.1, 3.6; 7.2, 3.9; 3.3, 4.1, 4.3 s | 3.4, 2.4; 4.3, 2.6; 2.2, 2.9, 2.4 s |
| and stalled requests moved sooner | 7.2, 5.4, 5.9; 6.2, 3.6, 3.5 s | 5.2, 2.7, 3.2; 2.6, 3.4, 2.3 s |

The machine's load varied between two and six times its cores, so these cannot tell the last two rows apart. At MTU 1,500 the receipt wait was 5.2 and 4.3 s. The added
wait was 32 and 20 s, probably because one thread carried every bank's download.

Connecting to the replicas while `begin` is under way would save two more round trips. It was not built, since a bank does not know its replicas until then.
