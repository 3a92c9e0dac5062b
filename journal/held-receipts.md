# Held receipts

This design lost updates, and [was replaced](three-disks.md).

**The problem.** With under 120 MiB of sums on a node, only a checkpoint takes an update to its third disk. When checkpoints were late, [promise 11 was broken](bugs/285-slow-sums-leave-two-copies.md).

| option | verdict |
| --- | --- |
| third copies of all pieces in a busy round | [They kept the checkpoints slow](large-rounds.md) |
| put off the ledger's write | It must give way near the deadline. Kept, to pace slow uploads that end together |
| every bank waits for its third disk | It needs no forecast, but adds up to 6 s to every healthy receipt. Not built |
| **file the receipt at once, and have the bank wait while the forecast is late** | It moves no bytes, and the deadline cannot leave a waiting bank out |

## The rule

Each witness says with its signature whether the wait for the next checkpoint, and twice a checkpoint's forecast time, fit in 10 s. If any says no, the bank waits.
The forecast is the largest of what checkpoints have lately taken, the age of the one under way, the disk's time for what is left to read, and a multiple of the time to copy a piece.

When the forecast turns bad, the next checkpoint comes as soon as 1 s after its first receipt. A standby that has waited 2 s for a sum of up to three receipts fetches their pieces.

No bank waits while a replica is down, slow or draining, at a node that lacks a piece, or once an update has been on two disks for a minute. A bank sends a lost piece again only after it has its receipt.

## What was measured

`sealedsum bench`, with `starve` on every node, on a machine that was busy with other work. Each row is one run of an earlier version than the last, with a trace of each receipt.

| nodes, share of a core, banks in | forecast | longest to the third disk: from the confirmation | from the end of the wait | longest wait |
| --- | --- | --- | --- | --- |
| 3, 6%, 150 | 4 copies of a piece | 11.0 s | **11.0 s** | 3.7 s |
| 3, 6%, 150 | learned, with an early checkpoint | 9.7 s | 9.0 s | 3.9 s |
| 3, 5%, 68 | the same | 9.3 s | 6.7 s | 5.3 s |
| 5, 4%, 279 | the same | 11.6 s | 9.6 s | 4.8 s |

Old and new were not timed against each other for this entry.

## Wrong guesses

- That a checkpoint takes as long as four copies of a piece. On starved nodes it took 10 to 25, so the multiple is now learned, and begins at up to 24.
- That the cache hears of every stored piece. It hears only of those whose memory can be kept, so the forecast missed others, and the deadline's test failed in 4 runs of 20.

## What is left

A standby chooses a sum before it queues to fetch it. If that takes longer than the next checkpoint, the sum may be gone. A test with slow requests suggested this, and no fetch failed in the runs above.
