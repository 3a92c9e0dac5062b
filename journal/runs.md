# Fewer requests for a fast bank, and fewer wake-ups

## The problem

A compact update is 36 pieces, so that a slow bank loses little when a node dies ([node-cpu](node-cpu.md#the-size-of-a-piece)). Every bank
paid for that with 72 requests, 72 fsyncs and 72 acks. The aim was 0.55 of the nodes' processor time of 69fb31e on `harrowgate-compact.toml`.

We profiled a quarter of a round of that workload: 75 banks at the same rate, on four nodes. `perf` put 16% of the time in Go's scheduler,
15% in its monitor thread and 7% in etcd. No step of an upload had more than 5%. About a third was spent whether or not anybody was uploading.

## What we changed

The figures in this section are the nodes' seconds for that quarter round, on a busy machine of 32 virtual cores. Those in one row ran side by side,
once. Repeats differ by 5% or more, so the smaller steps are within the noise of these totals, and rest on the profiles.

| step | without | with | |
| --- | --- | --- | --- |
| a timer slack of 0.3 ms; of 1 ms | 33.1 | 28.6; 26.7 | |
| runs, and that slack (both under `perf`) | 34.7 | 22.8 | 6,239 fsyncs became 2,246 |
| folding a few receipts at a time | 20.2 | 19.9 | under `perf`, 23.9 and 23.5; the replicas' own samples fell from 2,436 to 1,958 |
| polling on a shared tick | 19.9 | 19.4 | under `perf`, 23.5 and 22.5; scheduler, monitor and etcd fell from 6,537 samples to 5,332 |
| 69fb31e, beside the last two rows | 31.6 | | |

**Runs.** Pieces with the same replicas travel in one request, which has one copy, and one fsync and one ack at each node. Nothing that is stored
has changed, so repair, receipts and sums know nothing of runs. A fast bank on four nodes makes 8 requests on 4 connections.

- A bank does not know its link, and we do not ask it. It sends four single pieces, and then runs that would take a second if every piece took as long as the last.
  A bank whose pieces take over half a second therefore does just what it did before. So does a bank that is far away, since it needs many connections.
- A run is tried once. After any failure its pieces go singly, by the old path, so there is no second set of rules for retries.
- A run has at most 4 MiB, like a piece of `standard`, so the limits on memory hold as they were. Each piece has a buffer of its own. With one buffer for
  a run, a single piece in the fold's cache could have kept sixteen times the memory that it was counted for.
- A power cut can tear any record of one write, and the store checks only a segment's last. A record that replaces another is therefore still written alone.

**Timer slack.** While any goroutine runs, Go's monitor thread sleeps for 20 µs at a time, and in a virtual machine each sleep is dear. Go has no setting for
that, but Linux lets a thread allow its sleeps to end late. The price is that a processor which is stuck in a system call is handed on up to 2 ms later.
That might have cost a small node its speed, so we held three nodes to two threads each, and sent them eight `standard` updates at once. The runs alternated, with three rounds each.

| | ingest, MB/s | nodes' CPU for a round, s |
| --- | --- | --- |
| the default slack | 495, 532, 590; 558, 638, 624; 626, 662, 630 | 9.8 to 12.2 |
| 1 ms | 515, 711, 685; 617, 697, 675; 645, 648, 679 | 9.1 to 11.8 |

**Folding.** Every receipt woke all of a node's 27 replicas, and so did each partial sum that any of them stored. Each then read a whole sum from memory to add
one piece. Now receipts wait for up to 2 s, or until 32 MB are waiting. A checkpoint, a reported sum or the close still wakes the replicas at once.

**A shared tick.** A busy node has a dozen loops that poll. Their pauses now end at multiples of their periods, so that they wake together. No pause became longer.

## What we did not take

- **Eight large shards, with slow banks sending parts of a piece.** This would also make fewer partial sums and downloads. But it needs a second kind of stored
  thing, and a far bank would have only eight connections to download on. We weighed it on paper only.
- **Fewer threads.** With `GOMAXPROCS` at 32, 8 and 2, the nodes used 21.4, 21.0 and 20.4 s. We left it alone.
- **Reusing the files of old partial sums.** Creating them is 3 to 5%, nearly all in a search that ext4 makes only when it has no journal. Reuse would
  write over a file that somebody may be reading.
- **Polling less during a round.** That is what finds a dead leader in under a second.

## The result

**We reached 0.63, which is a miss.** One whole round of `harrowgate-compact.toml`, with no kill, was timed alternately with 69fb31e on an idle
machine with 32 AMD EPYC cores. All runs passed their checks. The new commit also has that day's other changes, such as nodes that sleep when idle.

| | 69fb31e | 75975a1 |
| --- | --- | --- |
| nodes' CPU, s | 158.5, 159.8, 157.6 | 96.4, 108.0, 99.7 |
| fsyncs | 24,096, 24,106, 23,993 | 8,415, 8,309, 8,310 |
| p99 receipt wait, s | 0.34, 0.28, 0.28 | 0.29, 0.31, 0.29 |
| median receipt wait, ms | 20, 20, 20 | 25, 27, 26 |
| p99 added wait, s | 1.92, 1.63, 1.27 | 1.21, 2.28, 1.54 |
| most memory of a node, MB | 332, 331, 322 | 335, 320, 324 |

The median wait for a receipt rose by 6 ms, probably because a node checks and copies a run only once all of it has arrived. In the worst new run the
machine's cores waited 25 s for their host, against 2 to 8 s in the others. Half a round, side by side on the busy machine, took 33.6 s against 52.8.

In the last profile about 30% was the ledger's heartbeats and the probes that run throughout a round, with their wake-ups. About 28% was the passes over
the uploaded bytes, 17% the close and the download, and 10% partial sums. Few requests are left to save. To reach 0.55, one of those must shrink. [A second design](wake-ups.md) went after the wake-ups.

## Under load and faults

These ran once, side by side with 69fb31e, on the busy machine. They have four nodes and compact updates. The new build also had [low bits](low-bits.md), which these values cannot use.

| | p99 receipt wait, s | 69fb31e | nodes' CPU, s | 69fb31e | most memory, MB | 69fb31e |
| --- | --- | --- | --- | --- | --- | --- |
| 100 banks at once, two rounds | 2.93, 2.40 | 2.98, 3.13 | 15.4, 15.9 | 21.1, 20.0 | 427 | 369 |
| 30 banks in 5 s, and a node is killed | 0.09 | 0.08 | 6.7 | 9.3 | 230 | 240 |
| it is paused for 5 s | 2.13 | 4.08 | 7.9 | 11.0 | 283 | 317 |
| its link carries 2 MB/s for 5 s | 2.64 | 4.95 | 8.4 | 11.9 | 295 | 311 |

## What it does not help

Runs need several pieces of at most 2 MiB at one node. `standard` has none, and a federation in groups has few. A profile of `standard` on seven
nodes was as flat as before: receiving 30%, of which 12 points were the first round's page faults, checking and storing 12%, copying 10%, and folding and partial sums 10%.

## Wrong guesses

- That requests were most of the cost. The timer slack, which is one system call, saved about as much as runs did.
- That the existing tests would cover runs. Their models have one piece for each node, and at first none sent a run. `workloads/faults/runs.toml`,
  `TestEveryBehaviourInRuns`, and the seeds from 500,000,000 of both simulations have larger ones.
- That folding in batches would save 5%. It saved about half of that.
