# Quick rounds

**The problem.** In `workloads/quick-rounds.toml`, with 20 ms on every path, the median round added 1.05 s. The target is 0.5 s.
We traced every call, transaction and change of a view.

## What was removed

| step | before | now | why that is safe |
| --- | --- | --- | --- |
| The operator's order that opens a round | three reads, a write, and a call to every node | the write | Its guard shows that the view was current. An opening changes no key, so no node must hear of it |
| The key | three nodes, so the slowest of them, and later handshakes with those that take the pieces | all nodes, and the quickest three | Only with at most 100 banks and 8 nodes, since a crowd's handshakes are what overloads a node |
| A voucher's way to the publisher | 1.5 round trips, through the ledger | 0.5, directly | It is signed. It counts only in place of the report that it replaces, and for the node's present incarnation |
| A node with no vote | used any voter | uses one of its own zone | It still moves if that fails |
| A close beside a silent site | 0.5 s in every round | twice the slowest answer, once the site has missed a question | All the other nodes must have answered. The question still goes to the silent ones |
