# The cost of a byte

## The problem

At 51b61273, three nodes spent 5.7 core-seconds on an uploaded GB in `node-standard.toml`, and 7.6 in `node-compact.toml`. The steps that cannot be avoided, each timed alone, add up to 1.4 and 1.8:
TCP 0.26, AES-GCM 0.55, BLAKE3 0.31, fingerprint and fold 0.17 to 0.31, the disk 0.03, and the download. The aim was half of the old cost. `benchmarks/node_cost.py` measures it.

## What each change gained

The changes were added one at a time, and played twice with 120 banks in `compact` and 8 in `standard`, on a machine at a load of 20 to 70. Such load changes processor time by a fifth,
so a cell is the nodes' whole profile divided by its AES-GCM, which no change touches. **Two runs of one build still differ by up to a fifth, so the first three changes and the last are each within the noise.**
The last column has the part of the profile that the change was meant for.

| with | `compact` | `standard` | its own part |
| --- | --- | --- | --- |
| nothing | 7.8, 8.9 | 7.5, 7.0 | |
| hash and fingerprint as the bytes arrive | 8.3, 9.4 | 6.7, 7.2 | hashing pieces: 5.5 to 4.3% in `standard`, 4.5 to 3.4% in `compact` |
| both scalars of a fingerprint in one pass | 8.5, 7.9 | 7.2, 6.8 | `BenchmarkKernels`: 8.6 to 13.9 GB/s in `compact`, 28.9 to 31.6 in `standard` |
| huge pages for small pieces | 7.9, 7.9 | 7.0, 6.8 | `pwritev` in `compact`: 3.7 to 1.6% |
| several receipts folded together, under load too | 7.6, 8.9 | 6.3, 6.2 | the fold in `compact`: 4.1 to 3.3%; it should do nothing for `standard` |
| an allowance of bytes at the door | 6.6, 7.1 | 7.0, 6.5 | read from disk in `standard`: 3.5 to 4.0 GB before, and 2.1 to 3.3 after, of which about 1.3 are sums |
| a download's head and body in one write | 8.7, 7.2 | 6.9, 6.1 | not measured |

**The allowance, which was taken out again,** came from one experiment. The same eight uploads cost a quarter less when they were spread over 7 s, because their pieces stayed in memory, and less memory had to be touched for the first time.
In `compact` it also makes requests quicker, so banks send longer runs: a round had about 2,400 fsyncs in place of 3,500 to 4,100, and the median receipt came after 1.5 s in place of 2.6 to 3.3.
The door asks the scheduler whether anything waits to run, and not how much time the process has used, because that also works on cores that are shared.

## On an idle machine

51b61273 and 510056da ran alternately at full size, with two cores for each node. 510056da has all of the above, and the other changes of that time. **The aim was missed by far.**

| | 51b61273 | 510056da | ratio of the medians |
| --- | --- | --- | ---: |
| `node-standard`, core-s/GB | 6.47, 5.82, 5.09 | 5.08, 4.77, 4.92 | 0.85 |
| GB read for a GB | 0.82, 0.82, 0.91 | 0.37, 0.35, 0.64 | |
| most resident, MB | 755, 797, 755 | 868, 848, 931 | |
| `node-compact`, core-s/GB | 8.26, 8.51, 8.25 | 8.02, 7.53, 7.88 | 0.95 |
| MB/s | 565 to 617 | 557 to 585 | |

But `node-slow-links` took only 230 to 246 MB/s, with two fifths of the processor idle, where [the door](door.md) had taken 340 to 386. In a trace of a smaller run, the allowance alone held the line in 176 of 260 polls.
We guess that it looks just when something else has been woken too, so it seldom finds a half-busy node idle. Slow links matter more than a burst, so it was taken out, and is in `trials/allowance.patch`.
The code without it has not been timed on an idle machine. Expect less gain in `standard`, and the old number of reads. A next try should measure idle time over a whole interval, and count only uploads that have proved fast.

With `make overload`, receipts at 2 and 10 times the capacity, on a busy machine:

| short of | 50528984 | with bugs 269 and 270 mended, and fewer turns |
| --- | --- | --- |
| disk | 59, 70; 58, 60 | 68, 63; 55, 63 |
| links | 20, 18; 16, 18 | 19, 21; 19 |

One run of each missed the 85% of the best that the experiment asks for. Starved nodes of 510056da gave 159, 238 and 239 at 5 times, against 208 to 263 in [earlier runs](door.md).

## Without the allowance, on an idle machine

51b61273 and 55e19d23 ran `benchmarks/node_cost.py` alternately, three times each, on 32 idle cores with one disk. Every sum was checked.

| | 51b61273 | 55e19d23 |
| --- | --- | --- |
| `node-standard`: core-seconds a GB | 6.17, 5.94, 6.21 | 6.20, 5.15, 5.84 |
| the same: GB read back for each, and MB resident | 0.98, 1.05, 1.00; 806, 764, 751 | 1.03, 0.94, 1.03; 970, 970, 969 |
| `node-slow-links`: core-seconds a GB | 19.1, 17.3, 17.0 | 15.9, 14.1, 15.4 |
| the same: MB/s for the three nodes | 129, 134, 128 | 222, 248, 211 |
| the same: p99 receipt wait in s | 38.2, 36.4, 38.4 | 15.6, 13.3, 17.0 |

So a byte of `standard` costs 0.95 of what it did, which is hardly beyond the noise. And slow links are no faster than with the allowance, so that was not the cause of their figure.
The 340 to 386 MB/s that it was held against came from another script.
By this one, in three more alternate runs, eede10e8 gave 227, 228 and 208 MB/s, and 4e0b48e9 gave 213, 258 and 218: no change, and about 73 MB/s a node where the aim is 120.

## What is left

The profile is flat. In `compact`, TLS with its copies takes 20%, TCP 14%, the checks 8%, the fold 4%, writing pieces 3%, and writing sums 5%. The rest is requests, handshakes, signatures and the scheduler.
A bank at 2 MB/s sends no runs, and cost 17 core-seconds a GB on the same busy machine, both before and after.

These were weighed from the profile, and not built:

| idea | most that it could gain | why not |
| --- | ---: | --- |
| AES-GCM with VAES | 9% | Go has none, and we write no cipher |
| no copies into and out of TLS | 4% | `crypto/tls` works only in its own buffers |
| a checksum in place of the hash, for pieces that are read back | 2% | a second kind of check, for little |
| sums of 32 bits for narrow primes | 2% | a second set of kernels |

## Wrong guesses

- We expected most from checking bytes as they arrive, which gave a tenth in a bare pipeline. In the product it gave about a hundredth.
- We expected to need a new path for buffers. One counted buffer already went from the socket to the fold. Pieces were read back because too many uploads were let in at once.
