# What a small update costs the nodes

**The problem.** A bank with a tiny update cost the nodes of 51b61273 about 20 ms of processor time, ten times an estimate of what it must. The target was a quarter.

The workload has 900 banks, each with 30,000 parameters, within 5 s, on three nodes. The cost is that of all nodes, with the download.

## The result

On an idle machine, with two cores for each node, in three alternating runs of three rounds:

| | ms for a bank | median receipt wait | written to disk |
| --- | --- | --- | --- |
| 51b61273 | 20.4 (18.4 to 21.7) | 32 to 57 ms | 1.15 GB |
| now | 11.7 (11.5 to 13.3) | 16 to 22 ms | 0.65 GB |

That is **0.57, so the target is missed**. The older generator's banks also made fewer calls: they neither confirmed their receipts nor asked about the round before.

## Each change

These are single runs on four shared cores, where 51b61273 took 14.5 to 16.3 ms. Each row adds one change, and gives its three rounds.

| change | ms for a bank | by itself |
| --- | --- | --- |
| none | 14.8, 15.2, 15.0 | |
| [fewer reads of the ledger](fewer-round-trips.md), under the profiler | 14.8, 15.8, 15.9 | not seen |
| the witness's note is a log | 15.2, 13.8, 13.5 | 0.92, with the reads |
| one shard | 10.5, 12.1, 11.1 | 0.80 |
| connections are kept, under the profiler | 11.1, 11.5, 10.5 | not seen; handshakes fell from 1.8 to 0.9 ms with this and the one shard |

**Receipts in batches** gain nothing at that load, where a node seldom has two at once. With 2,000 banks in 2 s they cut the transactions from 6,200 to 2,100. The median of nine rounds fell from 12.3 to 10.3 ms,
but the machine was so busy that both ranged from 8 to 15. A receipt waits only for a transaction that is under way, and for 20 ms at most, so that a distant ledger does not make it wait twice.
A batch is in the order of its keys. A watch shows the order of the operations and a list that of the keys, and replicas must agree on it.

**The log.** The note was written whole for every receipt, which was 11% of the profile and grew with the square of the banks. It is now 4%.

| option | verdict |
| --- | --- |
| Append to the file | A last record that has rotted, or a file that was cut short, looks like a torn write. The node would forget a receipt that it had confirmed, and not know |
| Append, and then write the length elsewhere | Two syncs |
| **A file of fixed length, with a blank sector for each receipt to come** | Chosen. A power cut leaves a sector blank or whole, so all else is damage. One sync, of no metadata |

The note is written whole at a close, after a start or a failed write, and when its sectors run out. A disk that does tear a sector makes the node [learn its note again](damaged-notes.md), which is safe.
An older note is read as it is. An older program would take the new one for damage, so the data format is now 5.

**Shards.** A small update had up to 9. It now has 3 if its group has 16 banks, and 1 if it has 200, but still one for each 256 KB. The ring of nodes turns by one in each such round.
A few banks keep 9, since their cost does not matter. A round's placement is in its record, so stored rounds keep theirs.
One shard did not make a fault dearer. With 250 banks and one of three nodes paused in the upload, three rounds' p99 added waits were 1.3 to 4.5 s, against 5.1 to 5.4 s before.
Paused at the close, they were 0.3 to 2.9 s, against 1.5 to 2.8 s. The machine was very busy, and the newer build had other changes too.

**Connections.** A bank closed all but one after its upload, and then opened others for its witnesses and its download. It now keeps them all if its group's banks together would hold at most 2,048 at a node.
Otherwise it keeps its witnesses' until they have answered.

## What is left

The profile is flat. Handshakes are 8%, the store's writes 8%, and Go's scheduler 12%. A quarter is system calls, mostly for small messages: each bank still makes 11 requests, two reads of the ledger and one write, and each of those three
wakes every voter several times. At 180 banks a second they seldom overlap, so they cannot be shared without a timer. Timers of 50 ms gave 0.84 and 0.88 in a review's prototype, and doubled the receipt wait, so we left them out.
The estimate of 1.8 ms assumed that many banks share each write and each sync. **That was the wrong guess:** it holds only for a cluster that is saturated.
