# Can a byte cost half?

## The question

The aim was that a node spends half of c092c165's processor time on an uploaded byte, and that six machines carry twice as many. [Sums as third copies](third-copy.md), [the cache](cost-of-memory.md) and [larger shards](larger-shards.md) had not been timed against that commit.

**The answer is no. A byte costs about 0.7 in `standard`, and 0.8 in `compact`.**

## The measurement

The two commits ran alternately on 32 cores with no other work. Three workloads ran side by side, on cores of their own and one disk: two through `benchmarks/node_cost.py`, and `steady`, which is one round of `one-machine.toml` with 90 banks, no stragglers and no fault. Every sum was checked.
The host withheld 52 core-seconds in the first run of c092c165, which is the first figure of each cell. In the first run of the new code it withheld 398, and that ran out of time. So the new code has two runs.

| | c092c165 | with fewer writes | and the new door | ratio | aim |
| --- | --- | --- | --- | --: | --: |
| `node-standard`, core-s/GB | 10.75, 8.55, 8.86 | 6.44, 5.89 | 5.93, 6.23 | **0.69** | 0.5 |
| GB read for a GB | 1.49, 1.29, 1.36 | 0.23, 0.22 | **0.21, 0.20** | | 0.3 GB |
| MB resident | 870, 780, 823 | 951, 1,001 | 864, 907 | | |
| `node-compact`, core-s/GB | 11.78, 8.64, 8.86 | 7.83, 7.39 | 7.29, 7.19 | **0.82** | 0.5 |
| MB resident | 445, 455, 458 | 565, 542 | 438, 467 | | |
| MB/s in its second round | 286, 304, 356 | 532, 577 | 600, 647 | | |
| `steady`, core-s | 36.6, 31.6, 28.3 | 22.2, 21.3 | | **0.69** | 0.55 |

The rates depend on what the other workloads were writing just then. In the runs with the new door, a door also began with one place and not two. We left that out of the product, since it would slow a new node's first quick round.

## What we changed

**Fewer writes.** net/http sent the head of every request by itself, and the headers of a run's pieces went by themselves too. Each write is a packet, and may wake the node. A body of up to 3 KB now goes with its head, and a larger one fills its batches across its parts.
A read also takes all the records that are at hand, where it used to return through a dozen readers for each 16 KB. Tests count the writes. We could not tell the gain from the noise.

**A door that sees a full processor.** A trace of the cache showed up to eight uploads of `standard` at one node, and fifty of `compact`, half of which only waited for their entries. No piece was overdue, since the processor shared itself evenly among them.
The door now also shuts while goroutines have been waiting at three looks in a row, and the model's pieces take over half of `buffer_mb`.

| the sign of a busy processor | |
| --- | --- |
| The mean wait of goroutines, which the door already had | A host's stalls raise it. On separate machines it showed for up to 89% of the time, while they were 10% idle, so it would have throttled them |
| The meter's busyness | It takes 4 s to say anything, and most of the memory has been touched by then |
| **Goroutines that wait at every look** | One pause opens the door, so a processor with time to spare is never kept from work |

With that rule, 10,000 banks on fifteen separate machines left them 20 to 37% idle behind shut doors. We do not know how much of that the rule caused. But the stragglers' pieces kept the memory in use, and the node looks at its goroutines mostly while it works.
So the processor no longer counts as full while the machine's cores are over 8% idle.

## What stands in the way

These are core-seconds for a GB, from one profile each on a busy machine, with half of the workloads' banks.

| | `standard` | `compact` |
| --- | --: | --: |
| AES-GCM, three passes | 1.05 | 1.06 |
| TCP | 0.79 | 1.10 |
| copies around TLS | 0.33 | 0.39 |
| BLAKE3, fingerprints and the fold | 0.93 | 0.84 |
| **the passes that every byte needs** | **3.1** | **3.4** |
| first touch of memory | 1.12 | 0.85 |
| the store | 0.62 | 0.53 |
| HTTP, admission, JSON and loops | 0.73 | 1.32 |
| scheduler and collector | 0.45 | 0.72 |
| ledger, witnesses, handshakes and signatures | 0.41 | 0.98 |
| **all** | **6.45** | **7.8** |

Half of c092c165's cost is 4.4. The passes take 3.1 to 3.4 of that, so the other rows would have to lose three fifths in `standard`, and three quarters in `compact`. Apart from the first touch, their largest item is Go's monitor thread, with 3%.

**On separate machines the bytes on the link decide.** We set each node's processor time against its link's bytes, in the samples of twelve two-core nodes over three sites. At rest a machine used about 0.2 cores. For each GB in or out, the node then took about 1.5 core-seconds, and the carrying of packets 2.6.
An uploaded GB is 3.6 on the links, where it was about 4.7. By those figures a node that needed only the roofline's 1.7 would carry 1.9 times as much as c092c165 (*estimated*). Twice as much needs fewer bytes.

## What did not pay

| idea | what we found |
| --- | --- |
| Go 1.27.3 | Its AES-GCM has no wider instructions either, and sealed 3.0 GB/s where Go 1.26 sealed 3.3, both on a busy machine |
| Another BLAKE3 | `zeebo/blake3` 0.3.0 hashed 4.2 GB/s, and the library that we use 6.6 |
| Huge pages for Go's heap | `steady` took 22.9 and 20.0 core-seconds, against 22.2 and 21.3 |
| Waking for 512 KB in place of 2 MB; four threads on two cores | One run of each on a busy machine showed no gain, and more switches |
| The bank sends each piece to both replicas | Not built. It would save a node a fifth of its time, and a third of its link's bytes (*estimated*). But the bank would send 400 MB, so the cost only moves. The consortium would have to want that |
| Folding a very large model on arrival | Not built. Its prototype cost 0.92, and did without the subtraction that [checkpoints need](fold-on-arrival.md) |

## Unequal nodes

`unequal-nodes.toml` was cut down, with `cores = [0.35, 0.7]` against `[0.525]`, and its data in memory. The cells are the rounds' seconds.

| | unequal | equal | ratio of throughputs |
| --- | --- | --- | --: |
| a first round of 48 banks, alternately, beside the runs of overload below | 44.5, 46.9, 40.3 | 29.8, 28.7, 30.0 | **0.67** |
| a first round of 32 banks, once, on five cores of a busy machine | 19.5 | 13.1 | 0.67 |
| the second round of that run | 12.9 | 12.7 | **0.98** |

The second rounds of the first row ran out of time, so those runs checked no sum. **The aim of 0.9 holds once the speeds are known, and not in a short first round.** In another run the shards moved after 9 s and after 21 s, and the nodes used 90% of their time. So the first round probably loses by the moves themselves.

## Overload

**The promised 85% does not hold, and starved nodes do worse under overload than at c092c165.** These are receipts by the deadline, from `make overload` on 32 cores, with four loads at once. A dash is a run that did not end within 70 s.

| short of | 1x | 2x | 5x | 10x | 10x against the best, by medians |
| --- | --- | --- | --- | --- | --: |
| disk | 41, 32, 39 | 55, 42, 44 | 34, 37, 53 | 27, 39, 40 | 89% |
| processor | 50, 132, 72 | 72, 112, 62 | -, 39, 53 | -, -, 42 | 58% |
| processor, once, on a busy machine | 107 | | 46 | | |
| the same at c092c165 | 120 | | 135 | | |

The disk's worst overload had 49, 88 and 75% of the best of its series.

**Starved nodes take the uploads, and are late with the receipts.** In another run at 5x, 138 banks had an entry within 20 s. But only 6 had a receipt within 15 s, and 89 within 20. So the count depends on whether one checkpoint ends just before the deadline or just after it.
The door sees pieces and reads, and not the entries that wait to be saved, so new uploads take the processor from the checkpoint. A door that shut at 24 pending entries gave earlier receipts, but no more: 74 and 91 within 20 s. With doors that do not keep pace, those counts were 144, 16 and 116 in one run.

Narrow links ran at 1x on a busy machine, where 57 updates would fit. They gave 4, 9 and 6 receipts within 30 s, although about 16 banks had an entry in the last two runs. Routers' queues of 1 s in place of 50 ms gave 14, so lost packets are part of the cause.
To hold each checkpoint back until the last one was saved gave 6.

### Saving goes before admitting

**Since then:** [A window](window.md) has replaced this rule.

A trace of the starved nodes showed where those seconds go. The replicas mostly stored their sums within a second of each other, and no checkpoint waited for its spacing.
But from the stored sums to the mark took 3 to 6 s: the replicas' reports, the standby's copy, its report and the mark follow one another, and each shares the processor with new uploads. An entry waits for up to two such cycles.

So while the processor is short, the door stays shut if a pending entry has lacked its sum on this disk for a tenth of the deadline, and at least 2 s. It does not keep pace then either. A cycle then mostly took 2 to 4 s, and about as many banks had an entry by the deadline.
An entry shuts the door for at most 8 s, since one that waits for a lost piece or a spare must not keep all the others out. A group of under 100 banks never shuts it.

These are receipts by the deadline, from `make overload` with eight runs at once on 32 cores, half of them of each commit.

| load | commit aaf6ddcf | with this door |
| --- | --- | --- |
| 1x | 74, 90 | 96, 109 |
| 5x | 37, 37, 45, 69 | **71, 85, 102, 103** |
| 10x | two runs did not end within 85 s | the same |
| 10x, four runs at once, while the host withheld 713 core-seconds | 6, 12 | 19, 25 |

That is still under the 135 of c092c165, which was one run, and the promised 85% at 10x has not been shown. We also tried to push the rest of a round once its sums were late. One pending entry holds up all the pushed ones behind it, and at 5x that gave 2, 7 and 56 receipts against 3 and 49, on a noisy host.
To let pending banks ask less often may gain a little more, but those runs could not tell it from the noise.

## A wrong guess

We took the copies in user space for the large item, since they were 21% of a node's time on separate machines. Here they are 5%. The rest is the first touch of fresh pages, which a profile without the kernel's frames charges to the copy that meets them.
