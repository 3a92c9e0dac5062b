# A crowd that waits

## The problem

On 15 separate two-core nodes, the first round of `workloads/network-three-sites.toml` had not closed after 280 s (commit d5b86c8c). An older commit had published it after about 160 s.
At 60 s the nodes were 85% busy, mostly with pieces. At 220 s they were full, and each took only 10 to 25 MB/s. There was no election.

## What the counters showed

| | |
| --- | --- |
| The leader's etcd had sent 3.6 GB to its clients, and two other voters 0.3 and 0.6 GB | Reads of ranges took 8% of its process at 60 s, and 18% at 240 s |
| For 500 commits, a node had about 2,000 questions about the third disk and 3,000 confirmations | Each bank should cause at most one and two |
| A node had refused 14,000 to 43,000 waits for the manifest, and answered 32,000 to 48,000 pings | Two that we looked at had over 5,000 idle connections, and at one 2,700 waited for a handshake |

So one cost grew with the square of the banks, and three reactions to a slow ledger made it slower.

1. A bank whose entry was pending went from node to node, through the whole cluster, to ask about its third disk.
2. A node outside its group does not follow its entry. Asked to confirm it, **that node listed all the group's receipts from the ledger**, up to 2,000 of them, to learn whether this one was saved.
3. Once the ledger took over 2 s, every node stopped its pulses, in case it had missed the publication. All waiting banks then moved to other nodes, which were as far behind, and each move cost handshakes and pings.
4. A node whose view was old gave each call less time, down to 0.5 s. That included the marks which would have ended the banks' waits.

## What changed

- **Whether an entry is saved takes three keys:** the mark, the marked entry and the bank's own. Only an entry that needs no mark, and stands behind it, still takes the list. A busy cluster has few of those.
- **A bank in a crowd asks its own replicas about the third disk**, until one fails or 30 s have passed. The node holds that question for longer as more entries are pending, and only one caller at a time tries to save a long list by its pieces.
- **With 1,000 banks, pulses go on** until the view is 30 s old, or 8 s near the round's end. A pulse may be 2 s late, and a bank pauses from its second failed wait in a row.
  So a node that stops at the close of such a round costs its banks 1.5 s more, and one that has lost only the ledger up to 6 s more.
- **A call's time shrinks with the ledger's silence**, and no longer with its slowness. A node's own loops always get the full 4 s.

These were not timed one by one, and one machine does not show the collapse: it needs groups of thousands, and a ledger that is far away.

## What was left

- A waiting bank asks once a minute whether the cluster has lost its pieces, at the price of some handshakes.
- A node does the handshake of a caller that has given up meanwhile. One had 4,140 of those.
- Under such a load the collector took a quarter of a node, since it scans the stacks of 9,000 connections. We take that for an effect.
