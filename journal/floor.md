# The floor: what the machines do when they only move bytes

**The floor has been deleted**, with 747 lines. It wrote three copies where the product now writes two, so rounds reached
110% and 128% of it, and it knew nothing of groups. Keeping it true meant building each design twice. Where the limit of a
machine is needed, use iperf3 and fio. The rest of this entry describes it as it was.

A figure in MB/s says more about the disk than about SealedSum, and on a shared machine it changes from
minute to minute. So speed is reported as a ratio to a floor measured in the same run. That is only worth
something if the floor is fast: a lazy one flatters the system.

## What it does

It takes a real round's placement and sizes. Every bank sends each piece to one replica over plain TCP. That
replica sends it to the other two while it writes; all three fsync; the bank's request ends when all three
have. Then every bank reads the aggregate at once. There is no TLS, hashing, arithmetic, file per piece or
ledger. Generators on several machines meet at a barrier on one floor server, so no clocks are compared.

It differs from a real round in one way that favours the real one: a receipt needs two copies, and the floor
waits for three. A system that let its third copy fall far behind could beat the floor for a while.

## Choosing how to write

8 standard updates (1.6 GB, 4.8 GB written) onto 6 servers sharing one virtual disk, 32 cores, three passes
in turn. Other work on the machine grew heavy during the second, which is why passes are shown apart.

| append-only files per server | buffered, MB/s | O_DIRECT, MB/s |
| --- | --- | --- |
| 4 | 566, 553, 471 | 436, 365, 334 |
| **16** | 750, 556, 571 | 454, 417, 353 |
| 64 | 746, 276, 518 | 444, 247, 392 |
| 16, preallocated | 616, 168, 512 | 409, 382, 333 |

The guess was that O_DIRECT would win by saving a copy, and that preallocation would help it. Neither
happened here: on the quiet machine buffered writes gave 691 to 852 MB/s and direct ones 455 to 459. That is
a fact about this disk, so the floor does not choose. It runs both, reports both, and takes the faster.

## A disk with two speeds

On `one-machine-stampede.toml` the ratio was 92 to 98% in some runs and 40 to 46% in others, where the floor reached 508 to
614 MB/s. Round 1 was often faster than the rest. Was the floor doing something that we should copy? We guessed that blocks never
written are cheaper than rewritten ones or the reverse, or that discarding the last round's segments slows the next. Either would
call for reusing segment files.

So we wrote to the disk of an idle machine with nothing else: 16 files, 1 MB direct writes, a sync every 8 MB, read off every 2 s.

| what was written | the burst | the rest, MB/s |
| --- | --- | --- |
| 24 GB, new files | the first 14 GB, at 3.4 GB/s | 583 to 629 |
| the same files overwritten at once | none until the last 4 s | 602 to 963 |
| 24 GB, new files, just after deleting those | the first 13 GB, at 3.3 GB/s | 544 to 664 |
| 24 GB, new files, 30 s after deleting | the first 22 GB, at 2.8 GB/s | 588 |
| the same files overwritten after a pause of 30 s | the first 16 GB, at 2.7 GB/s | 581 to 610 |
| 50 GB without a pause, on another such machine | the first 8 GB, and 20 GB more that began 32 s later | 359 to 509 |

**The guesses were wrong.** New and overwritten blocks have much the same two speeds, and deleting does not slow what follows. With 4 or 64 writers, or
one sync at the end, the slow speed was 510 to 630 MB/s. The disk takes a burst after a pause or a deletion, and sometimes for no reason
that we can see. That looks like a cache in the virtual machine's host, which we cannot inspect.

The kernel's counters during five whole runs show the same shape for a round as for a pass of the floor: 6 to 8 s at 1.5 to 3 GB/s, and
then about 450 MB/s until it ends. A round writes about 24.5 GB, of which 24.0 are its pieces. Now and then the burst lasts to the end: in 2 of
30 passes, and in 1 of 15 rounds, which reached 730 MB/s. Round 1 was the fastest in three runs of five, probably since it follows the
longest rest.

So we did not build the reuse of segments. The only way to go faster here is to write less, by holding back the third copy, and
that was tried and lost ([copies.md](copies.md)).

**The yardstick was at fault.** It held the worst of three rounds against the better of two passes, so a long burst counted if the floor
got it, and never if a round did. Now the floor makes a pass for each round, up to three, in both ways of writing, and is the better of
the two medians. We still hold our *worst* round against that. The floor's worst pass would be the exact counterpart, but would
flatter us: the first pass runs while the last round's pieces are still being discarded, and was the slowest of the six in three runs. The report
lists every pass. Five runs of a90a02c with this floor (ff26c9f), in MB/s:

| rounds | buffered passes | direct passes | worst round ÷ floor | by the old rule, from the first two passes |
| --- | --- | --- | --- | --- |
| 273, 730, 255 | 251, 278, 272 | 273, 271, 296 | 94% | 94% |
| 266, 272, 266 | 255, 278, 254 | 257, 265, 258 | 103% | 103% |
| 287, 280, 245 | 255, 297, 658 | 271, 297, 263 | 82% | 90% |
| 328, 241, 255 | 262, 271, 269 | 592, 270, 259 | 89% | 41% |
| 283, 270, 247 | 237, 258, 267 | 261, 262, 271 | 94% | 95% |

The floor now takes three times as long, and two lucky passes of three would still set it. And this ratio says only that we keep a slow
disk busy. Where the processor is the limit, see the runs on separate machines in [docs/performance.md](../docs/performance.md).
