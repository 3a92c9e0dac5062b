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

## Figures

These are p99 added waits in seconds. The first three rows are from a machine of 32 cores that ran nothing else, with the two commits in turn, though its host was busy.

| run | 407626e7 | now | target |
| --- | --- | --- | --- |
| The median of 15 rounds, three times. The first five rounds are slower on both sides | 0.97, 1.07, 0.96 | 0.86, 0.78, 0.76 | 0.5 |
| The round in which the leader's site falls silent, three times | 4.6 to 5.3, earlier and on a loaded machine | 3.9, 3.8, 3.5 | 5 |
| Round trips in a close, in the four rounds of `round-trips.toml` | 5.2, likewise | 4.1 to 4.2 | 4 |
| All 300 rounds, once, on a shared machine at a load of 11 to 124: the median; the two faults; the rounds after those | not run | 0.61; 3.4, 3.4; 1.0, 1.2 | 0.5; 5 |

**The target of 0.5 s is missed.** The quickest of the 300 rounds took 0.54 s. Nobody was left out. Other work lies between the two commits too, and only the key's change was timed by itself.

## The floor

| step | round trips |
| --- | --- |
| The order, at a node outside the leader's site | 2 |
| TCP and TLS, since each `submit` is a new process | 2 |
| The key: the call, and a read of the ledger outside the leader's site | 3 |
| `begin` | 1 |
| A piece of 54 kB in TCP's slow start, and its copy | 4 |
| The commit, until the leader has it | 2 |
| The close: a write, its way to the others, their question, the voucher, and a write | 4 |
| The manifest's way to the bank, and a shard of 38 kB | 3 |

That is 21, or 0.42 s with no time for processors or disks. In traces most of the rest was in the key, which took 0.15 s in place of 0.1 s,
and in the slowest tenth of the pieces, which took 0.15 s in place of 0.08 s. We did not time the fsyncs apart.

## What was tried, or set aside

Each figure is the median of one run of 15 rounds, to be held against the 0.76 to 0.86 above.

| option | figure | verdict |
| --- | --- | --- |
| Ask only three nodes for the key, as before | 0.85 | Within the noise. Asking all stays because it also waits for no silent node |
| Six shards, so that a piece fits TCP's second window | 0.82 | No gain |
| Wait for the first node's ticket, if the other nodes have named the key before it. The bank otherwise queues at a second node | 0.71; but 0.72 and 0.73 against 0.68 and 0.66 on the shared machine | Undecided; `trials/wait-for-the-ticket.patch` |
| Send the placement with the key, and skip `begin` | not built | One round trip, which would not reach the target. A wrong weight would be refused only after the upload |
| Begin the key's read during the handshake | not built | A connection can be older than the `submit` that uses it, so the read could miss a rotation |

What would reach the target is a bank that keeps its connections from round to round. That should save the handshakes and the slow starts, which are five round trips. It was not built.
