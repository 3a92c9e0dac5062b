# An account of a byte

## The problem

[The first attempt](cost-of-a-byte.md) left a byte at 0.95 of its cost at 51b61273, where the aim was 0.5, and did not say where the rest went.

## The account

`perf record -g` sampled three nodes through both rounds of each workload, and each sample went to one row by its stack. The cells are core-seconds for an uploaded GB, with the kernel's part in brackets.
The machine was virtual, and at a load of about 40. This is the code before the changes below. The nodes' own counters gave 6.7 and 9.1.

| | `node-standard` | `node-compact` |
| --- | ---: | ---: |
| AES-GCM | 1.05 | 0.97 |
| copies into and out of TLS | 0.35 | 0.35 |
| TCP | 0.85 (0.85) | 0.85 (0.85) |
| BLAKE3 | 0.43 | 0.41 |
| fingerprints and the fold | 0.35 | 0.51 |
| **the passes that every byte needs** | **3.0** | **3.1** |
| first touch of memory | 0.59 (0.59) | 0.45 (0.45) |
| scheduler, wake-ups, Go's monitor | 0.73 (0.51) | 0.82 (0.48) |
| writing and deleting pieces | 0.29 (0.25) | 0.68 (0.54) |
| pieces read back and hashed again | 0.28 (0.07) | 0.02 |
| partial sums and results | 0.29 (0.11) | 0.31 (0.09) |
| downloads | 0.21 (0.07) | 0.56 (0.21) |
| HTTP, admission, JSON | 0.62 (0.15) | 1.34 (0.18) |
| handshakes and signatures | 0.15 | 0.69 (0.13) |
| ledger, rules, witness | 0.46 (0.15) | 0.97 (0.29) |
| collector, and the rest | 0.11 | 0.22 |
| **all** | **6.75** (2.9) | **9.14** (3.3) |
| reads and writes, as system calls | 29,000 | 64,000 |
| context switches | 32,000 | 35,000 |

**The roofline of 1.4 and 1.8 was too low for this machine.** It took each step's best time, alone and in the cache. Beside a load generator the same AES-GCM code takes 0.32 for a pass, not 0.18, and TCP takes 0.85, not 0.26.
So the passes alone are 45% of `standard`. To halve its cost, nine tenths of everything else would have to go.

## What we changed

Times on the shared machine varied by a fifth, so most rows show a count.

| change | what it gained |
| --- | --- |
| A node is woken for up to 2 MB of a body, and holds no buffer while it waits. A quick body needs no goroutine to watch it. At most 8 MB are being copied to each node | `standard`: 217,000 context switches in a run, from 306,000 |
| The cache keeps the pieces of the uploads that will end soonest. Before, the first pieces of waiting uploads filled it | `standard` read 0.64 and 0.85 GB for a GB, from 0.93; about 0.2 of that is sums |
| An upload of large pieces keeps its place at the door until twelve are stored | 0.53 to 0.69 |
| The door also shuts while 24 MB wait for turns | 0.34 and 0.32, against 0.53 and 0.64 in alternate runs with 16 banks. `compact`, with 150: 6.05 and 6.58 core-s/GB against 6.73 and 7.11, and 100 MB less memory |
| A bank divides a second of its link among its window, and narrows the window to make runs longer | requests for an upload: 7.2 from 10.7 in `compact`; 12 to 16 from 34 at 2 MB/s |
| A bank in a crowd downloads about 1 MB of small shards in one request | 6 to 10 requests, from 36 |
| A slow link starts another request once the last has been sent, without waiting for its acks | in a test, the link idles for at most three acks' time in an upload |
| With only AVX2, a prime of up to 28 bits is checked in one pass, with two products for a value in place of eight | `BenchmarkKernels`: 6.4 and 6.9 GB/s, from 2.3 and 3.1 |

## The result

**The aim was missed: a byte costs about 0.9 of what it did in `standard`, and about 0.8 in `compact`.** 51b61273 and 738f2490 ran `benchmarks/node_cost.py` alternately, on 32 virtual cores with
only AVX2 and one disk. Every sum was checked. The later commit also has that time's changes to sums and receipts.

| | 51b61273 | 738f2490 | ratio of the medians |
| --- | --- | --- | ---: |
| `node-standard`, core-s/GB | 7.01, 5.85, 6.63 | 5.55, 6.38, 6.03 | 0.91, within the noise |
| GB read for a GB | 1.03, 0.98, 0.95 | 0.43, 0.34, 0.30 | |
| MB resident | 808, 794, 790 | 797, 814, 797 | |
| `node-compact`, core-s/GB | 12.31, 8.95, 10.64 | 7.31, 7.57, 7.48 | 0.70 |
| `node-slow-links`, one run | | 11.1 core-s/GB, and 93 MB/s a node | |

The 0.70 flatters the new code, because the host was busiest during the old commit's runs. In a calmer series those cost 8.84, 7.97 and 9.32, which would make it 0.85.
In that series the new code, still without the 24 MB limit and the AVX2 kernels, gained nothing: 7.77, 9.45 and 9.49 in `compact`, and 5.90, 5.94 and 6.86 against 6.62, 5.21 and 6.62 in `standard`.

The busy machine has AVX-512. There, alternate runs with 16 banks in `standard` gave 4.85, 5.14 and 5.22 against 5.53, 5.32 and 5.40, which is 0.95. With 150 in `compact` they gave 6.31, 6.89 and 6.69 against 8.50, 8.55 and 9.32, which is 0.78.

Slow links took 73 MB/s a node before, and the aim is 120. In a trace the three nodes reached 500 MB/s until the first uploads ended. Then their pieces had to be read back, the door shut, and the next banks began late.

## What it costs

- A bank narrows its window only if the kernel's round trip says that few connections will do. A proxy beside the bank can hide a long path. Two slow requests show that, and in a test they cost 2 to 3 s.
  A bank at 2 MB/s that is more than about 15 ms away still sends single pieces.
- A run of a download takes longer than a shard, so a stopped node is noticed later. We saw no loss: with a node paused at the publication, 150 banks had an added wait of 3.0 and 5.4 s, against 5.0 and 5.3.
- With 20 banks, the slowest receipt after a kill, a pause, a partition, a slow disk and a slow link took 0.2, 2.2, 2.8, 1.1 and 2.3 s. The earlier code, beside it, took 0.2, 2.7, 2.8, 1.2 and 2.4.

## Overload

`make overload` ran once on the busy machine, with the fixes of bugs [267](bugs/267-narrow-links-are-filled-unevenly.md) and [271](bugs/271-a-straggler-is-slowed-by-full-links.md). Every sum was right.

| short of | 1x | 2x | 5x | 10x | the worst overload, against the best |
| --- | --- | --- | --- | --- | --- |
| disk | 58 | 67 | 60 | 58 | 87% |
| links | 19 | 19 | 18 | 16 | 84% |
| processor | 239 | 256 | not run | 216 | 84% |

**Narrow links carry 28 to 42% of the 57 updates that would fit, where the aim is 60%.** Other runs at 2x gave 20 to 24, against 19 before the fixes. A trace shows three losses. The links' queues hold 12 kB, so TCP loses packets, and a copy takes 1.65 s in place of 1.1.
Fetches add half as many bytes again: sums, and pieces whose third copy won. And the ledger's messages are lost too, so some receipts take seconds. To pace copies a little below a link's rate might cure the first and the last, and was not tried.

## Not built

| idea | the most that it could gain, by the account | why not |
| --- | ---: | --- |
| a record layer of our own, with a VAES cipher, under TLS's handshake | 1.15 | we write no cipher, and this kernel has no kTLS |
| runs from an upload's first request on | 0.5 in `compact` | the single pieces are what finds a slow node |
| no hash for a piece that is read back, since its sum is checked | 0.2 | corruption would be found late |
| touching all buffers at the start | 0.5 | it only moves the cost out of the measurement |

## Wrong guesses

- We thought that fewer turns would be enough to serve one upload at a time. Reads stayed at 0.93. The door and the cache decided it.
- A bank took any slow run for a limit of its connection, and went back to twelve single pieces. But under load it was the node that was slow, and 27 requests a bank made it slower. Now one run that keeps up settles the matter.
- We took the cache to be full of unfinished uploads. At a saturated node, half or more of it is whole uploads that wait for their receipts or the fold.
