# What a node's processor is spent on

## The problem

The aim was half the node CPU of 6ec6afc on `one-machine-stampede.toml`. [Partial sums](partial-sums.md) gave 0.76.
**We reached 0.53, which is a miss.**

## What the profiles showed

These are `perf` samples of six nodes that took 20 standard updates in each of two rounds, on a busy Intel machine. They add up to
78 s before the changes. They are single runs, and repeats differ by a tenth, so they show where time went and prove no small gain.

| what | before, s | after, s | the change |
| --- | --- | --- | --- |
| hashing | 16.6 | 5.7 | BLAKE3 for SHA-256 |
| copying pieces into the fold's cache | 2.5 | none | the cache shares the buffer that received the piece |
| page faults in new sums | 3.1 | 0.2 | writing zeros first; a read had mapped a shared page, and replacing that interrupted every core |
| creating files | 2.7 | under 0.5 | pieces of 4 MB, so half as many sums |
| the store's CRC | 2.6 | none | only a record that could hide an earlier one has it |
| clearing buffers | 1.9 | 0.3 | one list of spare buffers, searched for one that fits |
| reading sockets | 5.0 | 4.0 | 256 KB at a time, where TLS asked for one record |

On one core, SHA-256 with the processor's own instructions hashed 1.4 GB/s, `zeebo/blake3` 3.0 GB/s, and `lukechampine.com/blake3`
5.3 GB/s. We took the last, and use it for every hash in the protocol except inside signatures, so that nobody has to ask which is which.

Large buffers now lie outside Go's heap, on huge pages. In this virtual machine their first use cost about 5 s for the six nodes, and
ingest then rose from about 780 to 1,040 MB/s, in one run each.

## The size of a piece

Pieces of 2 MB were too large for `compact`: a bank at 0.13 MB/s lost up to 15 s when the node that it was sending to died. A piece is
now about a 36th of an update, and at most 4 MB. That is dear: 80 compact banks cost 49 s of node CPU in place of 37 s, in one run each on the busy machine. Where
banks form groups, pieces stay at about 2 MB.

## The result

Timed alternately with 6ec6afc on an idle machine with 32 AMD EPYC cores. All runs passed their checks.

| `one-machine-stampede.toml`, three rounds | nodes' CPU, s | 6ec6afc beside it | ratio of medians |
| --- | --- | --- | --- |
| d6f2b4a | 212, 220, 215 | 428, 402, 392 | 0.53 |
| a1663d4 | 198, 203, 204 | 422, 373, 381 | 0.53 |

Between these two, a large piece came to take two of a node's 16 turns, so that fewer updates are half done at once and fewer pieces miss the cache.
Peak memory fell from 818 to 742 MB. CPU fell by 5%, but so did that of 6ec6afc, so we claim no gain there.

The last profile on the busy machine had no large item left. Receiving took 22% (TLS, the kernel, and a copy into cold memory), Go's scheduler and its
monitor thread 13%, checking pieces 12%, forwarding them 11%, and folding 7%. Every replica still hashes and checks every piece for itself.

## Wrong guesses

- Encrypting a request's body without copying it first saved nothing that we could see. The copy had been paying for the first read of cold
  memory, and now the encryption pays for it.
- We expected the final sum's second read and write to matter. They are about 1% of the CPU, and we left them.

## What earlier changes cost

Each pair was timed alternately, on one round of `one-machine-steady.toml` cut to a third: 100 banks, a window of 13 s, a deadline of 20 s,
and stragglers three times as fast.

| | commit | nodes' CPU, s | p99 added wait, s |
| --- | --- | --- | --- |
| before the restructuring | 6ec6afc | 57.9, 50.3, 53.6 | 0.65, 0.48, 0.51 |
| after it | 4a071cf | 36.3, 34.7, 38.1 | 0.44, 0.37, 0.49 |
| before signed updates and vouchers | d2a15db | 45.7, 41.2, 41.7 | 0.70, 0.48, 0.47 |
| after them | e8ed428 | 41.5, 42.7, 40.5 | 0.58, 0.48, 0.52 |

The signatures cost less than the noise. 4a071cf is no slower, but it also has the smaller compact upload, 13.8 MB for 25.2, so this pair does not
show the restructuring by itself. The two pairs ran on different machines of one kind, and should not be compared with each other.
