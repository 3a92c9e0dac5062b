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

## What was left

The profile is flat. Handshakes are 8%, the store's writes 8%, and Go's scheduler 12%. A quarter is system calls, mostly for small messages: each bank still makes 11 requests, two reads of the ledger and one write, and each of those three
wakes every voter several times. At 180 banks a second they seldom overlap, so they cannot be shared without a timer. Timers of 50 ms gave 0.84 and 0.88 in a review's prototype, and doubled the receipt wait, so we left them out.
The estimate of 1.8 ms assumed that many banks share each write and each sync. **That was the wrong guess:** it holds only for a cluster that is saturated.

## A second attempt

It reached **0.54, so the target is still missed**. These are three alternating runs on an idle machine without AVX-512, with two cores for each node.

| | ms for a bank | median receipt wait | threads' sleeps, reads and writes for a bank |
| --- | --- | --- | --- |
| 51b61273 | 19.7, 20.3, 20.8 | 39 to 50 ms | 97, 161, 89 |
| without the changes below | 11.5, 11.5, 11.3 | 15 to 21 ms | 85, 112, 58 |
| **with them** | 11.4, 10.9, 10.4 | 13 to 20 ms | 85, 102, 54 |
| and [a paced ledger](trials/paced-ledger.patch) | 7.5, 7.6, 7.5 | 87 to 92 ms | 51, 70, 34 |
| or a profile-guided build | 10.9, 11.2, 11.3 | 13 to 19 ms | 84, 100, 54 |
| or `GOMAXPROCS=1`, one run | 8.9 | 15 to 27 ms | 57, 92, 50 |

### The account

One run on that machine under `perf`, which raised the cost to 12.9 ms, and has samples for 12.4.

| | ms | of which kernel | for each bank, from the counters and the code |
| --- | ---: | ---: | --- |
| etcd and Raft | 3.51 | 1.22 | up to 2 linearizable reads and a transaction; that is applied, synced and watched 3 times |
| HTTP, JSON, admission, the piece's bytes | 2.40 | 0.54 | 10 requests, with the download's |
| Go's scheduler and monitor | 1.30 | 0.96 | 85 sleeps of a thread |
| signatures | 1.15 | 0.01 | 5 made, 5 checked |
| handshakes | 1.01 | 0.26 | 2 |
| witnesses | 0.84 | 0.44 | up to 3 synced writes |
| the store | 0.52 | 0.44 | 2 synced writes |
| the fold | 0.36 | | |
| collector, stacks, page faults | 0.71 | 0.20 | |
| manifest, pulses and download | 0.24 | 0.11 | |
| the view, idle loops, the rest | 0.32 | | |

### What changed

Together they saved about 5%, which is little more than the runs differ by. Each one's own gain is from single profiles on a busy machine.

| change | ms |
| --- | --- |
| A witness looked at all of the round's receipts for each new one, which grew with the square of a group | 0.3 |
| A voter's reads and writes reach its own member without a socket (`etcdconn/shortcut.go`) | 0.3 |
| A single piece goes to a node that the bank has called already, and keys are exchanged on P-256 | 0.2 |
| Stacks grow in one step | 0.1 |
| The answer with the key says that the last round is over, which saves two requests in each later round | not seen |

**Real banks cost more than the lab's.** They make the same calls. But the lab's kept their TLS sessions from round to round, and still keep their connections from the submit to the fetch.
A command now leaves its sessions for the next, encrypted under the bank's private key. With 240 real banks in 2 s, a bank cost 19.2 and 17.5 ms before all these changes, and 16.5 and 15.1 after.
Fewer banks share each round's fixed work there, so those figures do not compare with the table's.

### What was not kept

- **The paced ledger.** A node that makes more than 20 reads or writes a second waits for a tick of 50 ms. It reaches 0.37, but banks wait twice as long as with 51b61273. A saturated node shares its calls anyway, so we expect it to serve no more banks.
- **One processor** for a lightly loaded node saves wake-ups only while time is plentiful, and makes all its work wait behind a blocked call.
- **`begin` answered with the key** was not built. It would save about 0.2 ms, and about ten tests of lying nodes tell their lies in that call.
- **No read for the key**, since two of three nodes are a majority, was not built. It holds only for three nodes, and a liar's second could then be any node that lags.

**Wrong guesses.** We expected 1.3 ms from the shortcut. But gRPC was a small part of the ledger's cost: most is Raft's messages and the hand-overs between its goroutines, and the count of sleeps did not fall at all.
