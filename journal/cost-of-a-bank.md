# What a bank costs, and what breaks first

[Groups](groups.md) were meant to make a bank cost the same in a cluster of any size. This is what happened when they first met
thousands of banks. Unless it says otherwise, each run was on one machine of 32 cores that was busy with other work, at a load of 30 to 190.
So its processor times mean something and its waits mean little.

## The cost

`workloads/cost-of-a-bank.toml` gives each node 100 banks in a minute, with updates of 0.1 MB. The three sizes ran side by side, three times, at 4c283c4.

| nodes | banks | node CPU for each bank, ms | largest node, MB resident |
| ---: | ---: | --- | ---: |
| 10 | 1,000 | 60, 62, 61 | 129 |
| 30 | 3,000 | 50, 60, 61 | 159 |
| 100 | 10,000 | 51, 55, 56 | 197 |

![CPU for each bank against nodes](../docs/images/cost-of-a-bank.png)

Those figures include what an idle node uses. With 10,000 banks in 30 s on 30 nodes, a bank cost 34 ms.

Once, at 86957b8, **300 nodes** took 30,000 banks. All were in, every check passed, and the largest node had 462 MB. But the machine
was overwhelmed: the round took 232 s where the banks arrived within 90, and a bank cost 109 ms. Five ordinary nodes were profiled in that run.
Applying the ledger's changes took 3.6% of their time, against 1.6% of all nodes' time on 100, and building the manifest 1.8%, against 0.8%. Those two grow with the cluster. Nothing else in the profile stood out.

## What we changed

- **Nearly all nodes talked to one voter.** On 100 nodes, one follower used 46 core-seconds, the leader 33, the other voters 17 to 20, and an
  ordinary node 3. A node chose its voter by the FNV hash of its name modulo 5, and for names that differ only in their last digits that is nearly constant. It is now SHA-256.
- **The voters get no group from 50 nodes on.** Even with that mended, a voter of 300 nodes used 85 to 140 core-seconds and an ordinary node 6. The ledger's work
  grows with the cluster, so the voters' groups would always have the slowest banks. Spreading the voters over different groups would only make five groups slow instead of two.
  Sparing them costs the others a ninth more load at 50 nodes, but a quarter more at 25, hence the limit. We did not measure where the best limit is.
- **Slow pieces wait in a file.** On 40 virtual machines, with 660 slow banks, the receipt wait was 17 s at 35% of the processors. A slow bank starts
  four pieces, and each held a buffer until its last byte. We ran two groups with 15.6 MB updates and banks at 0.1 and 0.3 MB/s, once for each cell:

  | slow banks in a group | pieces stay in memory | slow pieces move to a file |
  | ---: | --- | --- |
  | 60 | receipt wait 1.0 s, no `overloaded` | 0.9 s, none |
  | 90 | 30.0 s, 968 `overloaded` | 1.6 s, none |

  The virtual machines had 51 in the average group, so this shows a cliff, and not that they had reached it. More memory only moves the cliff. A smaller first window
  would help only with our own client, and would slow every bank that is far away.
- **A bank begins at its own group**, once two nodes have told it the same list. That saves a handshake and a read of the ledger, and the gate that admits it is then the one that feels its load.
  We did not measure it apart. In its first round, a bank is still admitted by a random node.
- **The list of 30,000 banks** is 494 KB beside an aggregate of 2,007 KB, which is 20% of the download. Checking it took 3.4 to 3.8 ms, and takes 2.8 to 3.2 with the names in one allocation.
- **A cache may serve the downloads** ([since removed](orderly-download.md#the-cache)). Its origin asks for no certificate, since the only kit that could have been given to
  nginx was an operator's, which can give orders. A job that copies files to a store would finish after the rush that it is meant for.

## What we left alone

We had expected the views, the manifest and the long polls to matter. The profile of 100 nodes was flat instead: handshakes 10%,
collecting garbage 12%, Go's scheduler 11%, checking signatures 4%, and all of a node's control loops 2%. The five voters together used 31%.

- **Batches of receipts.** A node commits two to twenty a second, and Raft already joins those that arrive together. We did not try it.
- **The gate.** In a rush of 10,000 banks on 30 nodes with a wiped disk, 187 requests were turned away and 358 got `not_held`. On 30 virtual machines, `rush.toml` then had a receipt wait of 0.7 s, so we did not tune it for groups.
- **Each group's count goes to every node every 5 s**, which grows as groups times nodes. The other groups need it only to close the round, but a bank's status would go stale without it.

## On paper: 100,000 banks on 1,000 nodes

Take 5 million parameters, so about 16 MB up and 10 MB down, and two minutes for the uploads. There are 50 groups, each of 2,000 banks on 20 nodes.
All of this is arithmetic from the figures above. In the order in which things would break:

1. **The voters' processors.** A voter of 300 nodes used about 3 ms for each bank, and the leader nearly 5. At 830 banks a second that is 2.5 to 4 cores, and a node has 2. Each receipt would also
   go to 20 watchers where it now goes to 6, the groups' counts make 10,000 messages a second, and idle nodes about 7,000 reads. Voters with 8 cores may do.
   The cure is a ledger for every few groups, since a receipt needs only its own group's stream and the head.
2. **The close.** Every node reads every group's list of 80 bytes a bank: 8 MB each, 8 GB in all, from five voters. At 350 MB/s that is 5 s while every bank waits. Every
   node also checks 1,000 nodes' last reports. Only the 60 result replicas need either; the rest could fetch the manifest from those.
3. **The head** lists all nodes, about 250 KB, and goes to all of them whenever one starts or is marked: 250 MB each time, and 250 GB for a cold start. Nodes need records of their own.
4. **The list of banks** is 1.7 MB: a seventh of the download here, and 45% with 1 million parameters. Most of it is nonces, which cannot be compressed.
5. **A bank meets 20 nodes**, and 20 check its signature. That adds perhaps 30 ms to the 200 that it costs.

The limit of 50 groups is not on that list, and we did not lift it. The embedded ledger allows 4,096 operations in a transaction, so only an etcd that somebody
else runs imposes it. But with 333 groups the counts in 1 would be nearly seven times as many, and each result replica would fetch 580 MB of sums after the close, where it now fetches 40.
