# Sums on the disk

Running sums are now packed, and a large model has [third copies and a shorter close](large-rounds.md) in place of the rest between checkpoints.

**The problem.** At a billion parameters a node took 8.3 GB, where `plan` recommended 4. Five things grew with the model: the running sums, at 8 bytes a value,
the last round's aggregate, its low and high bits, the spare sums of [bug 217](bugs/217-rot-just-as-a-round-publishes.md), and the files that all shards read at once at a close or a restart.

## The options

| option | verdict |
| --- | --- |
| keep running sums packed | It saves a factor of 1.5 to 4, and memory still grows. Not built |
| map the sums from a file | Each receipt dirties the whole unpacked sum, which is four times a piece of 16 bits. Not built |
| add to the sum on the disk at each receipt | It doubles the disk's work. Not built |
| **add to it at each checkpoint** | The checkpoint writes that file anyway. The cost is to read it and the new pieces back, and pieces of that size never fitted the cache |

A machine has one budget for sums that stay in memory, and one for sums that pass through (`fold/memory.go`). A model may take four fifths of each, so a small model
does not queue behind a large one. Results are in a bounded cache (`blobs/cache.go`), and a download that cannot share a cached copy counts against the memory for downloads.
The collector's allowance went from 40% to 15%, over a larger ballast.

Two timers assumed that a sum takes a moment. A standby took over after 4 s, and would have fetched every piece of a large model, so it now allows for the pass over the disk.
Checkpoints came every 5 s. The disks now rest after one for as long as it took. That changes nothing while a checkpoint takes under 2.5 s.

## What it gave

Three nodes and the banks on one machine of 32 cores with one disk, in `compact`. One run each, before dropped sums were reused and before a standby made its result from the copy in hand.

| | before | after |
| --- | --- | --- |
| 1 billion, 2 banks: a node's peak memory | 9.66 GB | **1.28 GB** |
| the nodes' processor time | 365 s | 215 s |
| from the close to the publication | 24.2 s | 28.5 s |
| added wait | 36.3 s | 39.1 s |
| 100 million, 4 banks: a node's peak memory | 1.30 GB | 1.05 GB |
| the nodes' processor time | 47 s | 32 s |
| from the close to the publication | 1.21 s | 1.10 s |

The budgets alone, with larger caches and the old allowance, left 1.37 GB at 100 million in two rounds. The other changes were not timed one by one, but for the loops that pack, shrink and split a sum.
Those were a quarter of a node's time. With AVX-512 they take 0.11, 0.13 and 0.18 ns a value, against 0.9, 2.8 and 2.1 in Go on the same busy machine (`BenchmarkRecoders`).

**Three billion**, as differences from one bank, passed every check with all the changes, in one run. A node peaked at **1.37 GB**. The close took 80 s, and the added wait was 94 s.
The three nodes wrote 67 GB to their one disk. More was only planned.

Two earlier runs with two banks did not complete. One was cut off after 380 s on an overloaded host, and left no output. A second had 45 GB of disk for all three nodes, where the round needs about 75,
and had not published when it was ended after 340 s. Its nodes had written 41 GB by then, with a peak of 0.88 GB each.

## The close still passes over the whole model

The wrong guess was that the close is bound by the processor. At a billion parameters the three nodes read 26 GB and wrote 32 GB on their one disk, before and after.
The last receipt changes every shard, so one pass is needed whenever a round closes because all banks are in. With one group the result is now made from the last sum's bytes
while they are being written, which saves a read, two hashes and a fingerprint. Three further savings were not built:

- To link the result's sum to the last partial sum would save a quarter of the writes. But a large model's sums do not fit the spare memory, and the second file is then their protection against rot.
- To let the standby wait for the publication would take a third of the work off the banks' path, and lengthen the time in which only two disks have the result.
- A round that closes at its deadline could have its result ready from the last checkpoint. Each later receipt would waste that work.

## What grows with the shards

A round has at most 1,024 shards, so above 4 GB it is the pieces that grow. The sizes are by arithmetic.

| what | at 1,024 shards | limit |
| --- | --- | --- |
| a claim | about 0.6 MB | 2 MB |
| a node's report of its sums; a published round's record | 0.3 MB; 0.5 MB | 4 MB for a transaction, which moves one round |
| reports in the ledger | 0.8 MB for each checkpoint of a group, until the round retires | 4 GB. A round of hundreds of checkpoints also costs each node some hundreds of MB |
| goroutines | 2,048 | none. Each stored sum used to wake all 1,024 result replicas, and now wakes one |
| a piece or a sum at 16 billion | 31 MB at 16 bits, and 82 MB at 42 | 128 MiB |

That last limit was 64 MiB. A build with only six shards, of 66 MB each, showed that such a sum could not be audited. Its nodes peaked at 1.9 GB. Once a large file counted as several fetches, and workers kept no buffer of that size,
that round passed every check, with a peak of 1.53 GB. A build that cut 200 million parameters into about 1,020 shards passed too, with 0.99 GB.
