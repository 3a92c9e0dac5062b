# Three copies at once, or two and a hedge

**Superseded** by [partial sums](partial-sums.md), with which the third replica never needs the pieces. "Main" below means 6ec6afc.

## The problem

A receipt needs two durable copies of each piece, and every piece should end up with three. Moving bytes is nearly all of
a node's work, so writing only two while banks wait looks like a third less work at the peak.

## Both, built

- **Three at once** (as at 6ec6afc). The first replica writes the piece and sends it to both others,
  and answers after any two acks.
- **Two and a hedge** (commit d207fa0, removed in 1bfe995). It sends to one other, and to the second only after a failure
  or 1 s of silence. The third replica fetches the piece for itself once it sees the receipt.

`one-machine-stampede.toml`, timed alternately on a quiet machine with one disk, three runs each. Medians and ranges:

| | three at once | two and a hedge |
| --- | --- | --- |
| p99 round time, worst round of each run | 35.0 s (32.9 to 35.1) | 37.1 s (36.6 to 37.4) |
| ingest, 9 rounds | 248 MB/s (236 to 539) | 259 MB/s (225 to 327) |
| close to publish, 9 rounds | 0.30 s (0.23 to 1.44) | 2.01 s (1.13 to 2.58) |
| peak memory of a node | 719 MB | 823 MB |

`stampede.toml` on 30 virtual machines, one run of two rounds each, on slightly earlier code:

| | three at once | two and a hedge |
| --- | --- | --- |
| ingest | 1,496 and 1,340 MB/s | 1,585 and 1,558 MB/s |
| close to publish | 0.08 and 0.09 s | 2.39 and 1.19 s |
| p99 round time | 43.3 and 47.7 s | 43.4 and 42.7 s |
| nodes' CPU | 1,539 s | 1,634 s |

(Both of those runs failed the check that TLS was on. It was on: a new connection type did not tell the generator so.)

## Why three

The hedge does not remove the third copy. It only moves it a few seconds later, when the node is just as busy, and makes
it dearer: the source must read the piece back from its disk and hash it again. What it gains in receipts it loses at the
close, because publication needs two replicas with *every* piece, and with rotating first replicas none has them all.
And for those seconds a receipted piece has no spare copy.

We expected the hedge to win on ingest by up to half. On separate machines it won by 6 to 16%, once, and on one machine
not at all. Deferring the third copy until the round is quiet would do better on a stampede, but then a whole round sits
on two copies, and one failure at the close means fetching gigabytes before publishing.

One part of the idea stayed. A replica with 24 copies still outstanding is passed over, and used only if another fails.
Without that, a 5 MB/s disk holds its neighbours' buffers.
