# Receipts at slow disks

## The problem

With disks of 5 MB/s, overloaded nodes took about 60 entries in 20 s, and gave 30 to 52 receipts. Once they gave 2 ([the window](window.md#starved-nodes)).
We suspected that the door admits by the time to the entry and not to the receipt. **The cause was lower down, in the disk's own queue.**

A build that logged every write and every step of the ledger showed this, at five times the load:

| seconds | what happened |
| --- | --- |
| 2.1 | The first entry is pending. To write its checkpoint takes 1.4 s |
| 3.5 to 5.2 | The replicas store their sums, in 0.6 to 1.3 s each |
| 5.2 to 7.0 | They report those, and the standbys store their copies |
| 6.1 to 10.1 | One standby's report takes 3.9 s. Its node sees no new record for 2.6 s, and then ten entries at once |
| 10.3 | The mark saves one entry of 35 |
| 14.1 and 18.7 | The next two marks save 34 and 9 more |

A node allowed 8 MB of pieces on their way to the disk, which is 1.6 s of this one. About half a second of them stood there all the time, and every other write waited for its turn among them.
A cycle has four writes to the ledger in a row, two sums with two fsyncs each, and the witnesses' notes. By reading, etcd also applies nothing while it commits its database, which it writes a page at a time.
That would explain the long stalls, but we did not log inside etcd. A cycle needs all five nodes, so any one stall holds it up, and **a group has only one checkpoint under way.**
If the first covers one or two entries and the second is slow, the deadline finds two receipts. We saw no receipt in the first 10 s of two runs, and did not see the whole 20 s again.

The rig makes this worse than a real disk would, since it also delays the small writes that a page cache would take at once.

## The design

**Pieces wait in the process, and not at a slow disk** (`store/depth.go`). A disk counts as slow if none of its last eight writes of pieces has shown 20 MB/s. It then gets only what it writes in 100 ms.
Nothing changes for any other disk, or at the door. The fsync is outside that limit.

The first version had a trap, which a tester found. A disk that has bandwidth to spare, and takes 50 ms or more to answer, looked slow after a calm start. It then got one write at a time, and so never showed its rate: 166 MB/s became 0.6.
So the limit is at least 2.2 times the time of a write that had the disk to itself, and such a disk gets twice as many writes each time.
That time is the least of the last 16. With only 4, three runs gave 21 to 31 receipts, probably since writes that shared the disk with sums had set it.

## What was measured

Commit 8155d0d1 ran alternately with and without the change, three times each, on an otherwise idle virtual machine of 32 cores. Its host withheld 19 to 170 core-seconds from each run.
These are the experiments of `make overload`, all at once, on four cores each, or two to three for the links. Each round was played to its end and its sum was right, apart from one that we stopped after 130 s.

| receipts by the deadline | code | 1x | 5x | 10x | the worse overload against the best |
| --- | --- | --: | --: | --: | --: |
| disks of 5 MB/s | before | 42 | 41 | 42 | 98% |
| | | **19** | 49 | 45 | 92% |
| | | **20** | 36 | 40 | 90% |
| | after | 40 | 41 | 36 | 88% |
| | | 41 | 43 | 40 | 93% |
| | | 46 | 38 | 41 | **83%** |
| half a core for five nodes | before | 67 | 92 | 94 | 98% |
| | | 111 | 107 | 112 | 96% |
| | | 135 | 140 | 155 | 90% |
| | after | 169 | 174 | 143 | **82%** |
| | | 117 | 127 | 143 | 89% |
| | | 120 | 111 | 107 | 89% |
| links of 0.25 MB/s | after | 4 | 5 | 1 | **20%** |
| | | 3 | stopped | 3 | |
| | | 1 | 2 | 1 | **50%** |

**The stalls have gone, and the promise still does not hold in every run.** Slow disks gave 36 to 46 receipts, where they had given 19 to 49. But the stalls of this series fell at 1x, where the promise does not look, and the overloaded runs had a mean of 40 against 42 before.
One overload of six missed the 85% with slow disks, and one of six with starved nodes, whose disks are quick and so untouched by the change.

**What is left at slow disks is the step of a mark.** One saves five to seven entries, which is a seventh of all that these 20 s allow. Whether it falls just before the deadline or just after is chance.

Disks that keep up were no slower. Each run ended with one round of `node-standard`, and beside it 20 of `quick-rounds` without their fault.

| | before | after |
| --- | --- | --- |
| `node-standard`: nodes' core-seconds a GB | 5.36, 5.29, 5.26 | 5.73, 5.32, 5.15 |
| `node-standard`: MB/s | 651, 726, 612 | 615, 695, 725 |
| `quick-rounds`: added wait of the median round, s | 0.31, 0.38, 0.36 | 0.40, 0.38, 0.36 |

### What each option gained

These ran on a busy machine, at one to ten times the load and mostly three or four at once. So differences of a tenth mean little.

| option | receipts in 20 s | entries | sums written |
| --- | --- | --- | --- |
| as it was | 34, 44 | 62, 64 | 31 MB |
| the short queue, in its first form | 37 to 49, with a mean of 43 in 13 runs | 46 to 57 | 63 to 96 MB |
| and [a sixth of the disk's time for sums](trials/checkpoints-by-the-disk.patch) | 39 to 49, with a mean of 44 in 14 | 46 to 56 | 62 to 77 MB |
| and [sums that go before the pieces](trials/sums-before-pieces.patch) | 36 to 47, with a mean of 43 in 12 | 47 to 55 | 71 to 78 MB |

Neither addition showed above the noise, so both were left out. The first patch applies to ed4ec82b and includes the first form, and the second goes on top of it.

**The short queue costs entries.** The cycle is quicker, so there are more checkpoints, and each takes as much of the disks as one and a half of these updates.
A round on such disks takes its uploads about a sixth more slowly, by those few runs. Its marks come about every 2 s, where they came every 4 to 8 s.

## The experiment is harder at ten times the load

It offers more load by having more banks, and a larger federation has a larger update. At 1, 5 and 10 times, the disks' updates have 2.63, 2.89 and 3.01 MB.
So disks that took just as many bytes would give only 91% and 88% as many receipts. `make overload` now prints the bytes too. It still judges by the receipts, as the promise does.

## Narrow links

These miss by far at every load, with 1 to 5 receipts where 57 would fit, and nothing was changed for them. On a busy machine the same code gave 1, 7 and 11, and c092c165 gave 10 and 11. About 15 banks had an entry in those.
[Before a receipt waited for the third disk](budget.md), it was 16 to 30.

A sum or a missing piece has to cross a link that pieces keep full, and whose queue of 50 ms holds eight packets.
A transfer that needs 1.1 s took 1.5 s typically, and up to 19 s. We take that for TCP backing off after losses. In one trace, a single standby's copy took 16 s, and 17 entries became pending behind it.

To fetch the sum from the first replica, whose link to the standby carries no pieces, brought nearly all copies down to 1.2 s. It gave no more receipts in three runs. The second replicas then waited as long for pieces that had gone to the standby, and writes to the ledger took up to 4 s.
The cure would be that of the disks: to stop the pieces on a link while a receipt's bytes cross it. The sender would have to do that for a transfer that the receiver begins, which was not built.

## The tests

`store/depth_test.go` plays a model of a disk in simulated time. Under a flood of pieces, 40 small writes in a row must be through in 3 s, and the disk must stay at work. Other tests cover disks that keep up, and disks that are only slow to answer.
No test bounds the whole wait from an entry to its receipt, since the simulation has a disk of its own in place of this store.

## Wrong guesses

- **That a window which is too narrow stays so.** It applies only while the processor is busy, and doubles every 1.5 s otherwise. Each round also begins with a new one. This is from reading, and the window was not changed.
- **That the earlier trial of a short queue had lost.** It was judged by one run against two, and by their means. The promise is about the worst run.
