# Overload

## The problem

If more is offered than a cluster can take before the deadline, fair sharing is the worst policy: every bank gets a third
of the way, and nobody gets a receipt. The aim was to keep 90% of the best rate of *receipted* bytes.

`workloads/overload.toml` offers 60 GB in 60 s to 6 virtual machines of 2 cores. With just 60 banks, the same machines took
358 and 400 MB/s.

## What was tried

Each upload gets a ticket when it begins, and a node gives its 16 turns and its buffers to the lowest ticket first. We
thought that this alone would do.

| design | banks in, two rounds | receipted | sent for updates that never finished |
| --- | --- | --- | --- |
| tickets (1f916dd) | 63, 63 | 210, 226 MB/s | 13.6, 13.2 GB |
| and an upload may not run ahead of its oldest piece (3250311, removed in e5935cc) | 67, 40 | 222, 138 MB/s | 10.2, 15.1 GB |
| and instead, windows stay open under load (a26c317, on main) | 90, 99 | 302, 328 MB/s | 6.6, 5.6 GB |

**The wrong guess.** More than half of the bytes were wasted, so late uploads were getting through somewhere. We blamed
uneven nodes: a late upload, queued at the slowest node, goes on to the faster ones. Stopping that made it worse, because
early uploads then waited behind the slowest node too.

**The likelier cause.** A slow sender gives up its turn, or stragglers would block everyone. But when the *node* is
saturated every sender looks slow, so turns order nothing, and what limits reading is memory: about 480 buffers in the
cluster. A client that found its pieces slow shrank its window to 2, to spare those buffers. So 240 banks advanced at
once, and it was the client's politeness that defeated the queue. Now a window shrinks only when a piece takes over 6 s.
Early uploads keep 12 pieces in flight, and about 40 advance at once. We inferred this from the arithmetic, and the change
behaved as it predicts.

The same commit cut the time in a node's queue from 20 s to 4 s, after which the bank tries another replica with the
same ticket. At 10,000 banks, one slow node among 100 had given a p99 receipt wait of 23 s.

## Where it stands

**The target is missed: 80 to 87% of the mean of those two best rounds.** The 40 uploads under way at the close are the loss, so
it shrinks with a longer round. The ledger's leader changed once in those two rounds, where the target is never; we did
not find out whether that was an election or the deliberate move off a slow disk. Publication took 5.5 s. No run had an answer wrong.

**Stragglers are starved, which is a second miss.** Five banks had 5 MB/s links, and needed 40 of the 60 s. One of them
got in, in one of the two rounds, where a third of the ordinary banks did. All 300 begin at the same instant, so a straggler's ticket is
no better than anyone's, and it cannot make up for 20 s in a queue. Serving slow links first would cost little capacity, but
a node cannot tell a slow link from its own saturation.

The next thing to try is admission at `begin`, so that late uploads do not start at all. It needs a measure of
saturation that all nodes share, and that slow links do not trip.
