# Overload

**Since then:** Nodes [sign the tickets and measure the links](admission.md), and believe nothing that a bank says of its own. [The door](door.md) has replaced the gate.

## The problem

If more is offered than a cluster can take before the deadline, fair sharing is the worst policy: every bank gets a third
of the way, and nobody gets a receipt. The aim was to keep 90% of the best rate of *receipted* bytes.

`workloads/overload.toml` offers 60 GB in 60 s to 6 virtual machines of 2 cores. With just 60 banks, the same machines took
358 and 400 MB/s.

## First attempt: order the pieces

Each upload gets a ticket when it begins, and a node gives its 16 turns and its buffers to the lowest ticket first. We
thought that this alone would do.

| design | banks in, two rounds | receipted | sent for updates that never finished |
| --- | --- | --- | --- |
| tickets (1f916dd) | 63, 63 | 210, 226 MB/s | 13.6, 13.2 GB |
| and an upload may not run ahead of its oldest piece (3250311, removed in e5935cc) | 67, 40 | 222, 138 MB/s | 10.2, 15.1 GB |
| and instead, windows stay open under load (a26c317) | 90, 99 | 302, 328 MB/s | 6.6, 5.6 GB |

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

That kept 80 to 87% of the best rate, left out 9 of 10 stragglers, and changed the ledger's leader once. We reported the miss.

## Second attempt: do not start the upload

On another six machines the same design kept only 52%: 193 MB/s, against 369 with 60 banks (or 69%, of the 280 that it took later that day). So this time we looked inside, and
logged each node's queues every 4 s. **The inference above was only part of it.**

- **A piece that waits unread still crosses the network.** The kernel takes all 2 MB into the socket's buffer. Turned away after 4 s, it
  is sent again. The banks sent 39.6 GB in that round to get 11.8 GB receipted.
- **Nodes are not equally saturated.** Two were limited by what they could receive, with 60 to 120 pieces being read at once, 3 to 5 s
  each. The fastest had an empty queue half of the time, and gave its room to late uploads, whose copies then went to the slow two.
- **A piece that had been read queued again behind unread ones**, holding its buffer, and was sometimes refused there.

No order of pieces cures the first two. A late upload must send nothing. Each row is one round unless it lists more. These machines'
speed drifted from 369 to about 300 MB/s, so the last column, which does not depend on that, is the one to compare.

| design | banks in | receipted, MB/s | acked for updates that never finished |
| --- | --- | --- | --- |
| tickets alone (776d89e) | 59 | 193 | 7.5 GB |
| and read pieces go first, the least busy replica, a window of 24, one retry at a time | 72, 63 | 239, 207 | 6.0, 7.0 GB |
| and a gate at `begin`, shut while this node has a queue | 70 | 229 | 6.1 GB |
| shut while two nodes have a queue, as their acks say | 84, 80 | 274, 259 | 2.1, 2.7 GB |
| or their copies pile up; and the gate paces itself (9cae56f) | 86, 78, 71, 79, 85, 87 | 284, 257, 226, 263, 280, 288 | 1.8 to 3.5 GB |
| and 8 MB at a time to the disk (39c0d0a) | 88, 87, 87, 83, 85 | 297, 293, 290, 277, 282 | 1.2 to 1.6 GB |

The three middle designs lived for minutes each and were not committed. The fifth row mixes windows of 24 and 32.

**A gate that listens only to its own node leaks.** The fastest node is rarely busy, so it admitted everybody: about 175 of 300 started.
The limit is the slowest *pair* of a shard's replicas. So each ack of a copy says whether its node is behind, and a gate shuts while two
nodes are. One slow node does not shut it, since the others ack without it. This costs no message, and with nothing under way it
expires in 300 ms, so a gate cannot stay shut.

**A node cannot tell a slow link from its own saturation, but it can by its peers.** We had given up on that. Other nodes' links are never
slow, so when their copies fill half of their buffers, the node is the cause. Banks' buffers are not counted: silent senders could fill those.

**The gate must pace itself.** An upload's load takes over a second to show. Six gates that admitted one every 400 ms, and faster each
time, let about 50 in at once. After a busy spell a gate now pauses for half of the interval that the cluster has just forced on it, which
follows the hardware's speed. A rush at an idle cluster is through in about 2 s.

We also tried a stricter choice of the least busy replica. It kept 94% against 96%, and was dropped.

## Stragglers

A straggler needs 40 of the 60 s, and all 300 banks begin at the same instant. It must be known at once. Measuring does not
work: one piece at 5 MB/s takes 0.4 s, and a fast bank's took 0.1 to 5 s on these nodes. So **a bank says how fast its link is**
(`submit --uplink-mb-s`), and its ticket is earlier by the time that it needs, if it can still finish. The generator does that for every bank.

With that, no straggler was left out in any round above. **Without it, 3 of 5 were**, in one round, which is no worse than the
other banks' 73%. A bank could lie to go first. It could already forge its ticket, and the order decides only who is in a round that is too full.

A straggler still waited up to 6 s behind the head of the line, and an independent check saw some left out on starved processors. So an
upload that needs over a quarter of the deadline now skips the gate (7cfb998). If all banks are like that, only tickets order them.

## The ledger

**The change of leader was no election.** The logs showed our own rule for slow disks, which moved the leader up to three times
in a round. Fsync took 100 to 750 ms on saturated nodes, in spells, and a few milliseconds on some other at any moment. The rule now
compares the leader's *fastest* of 15 syncs with the heir's *slowest* (b7ad1c6). Three syncs of over a second are still enough.

Those slow fsyncs were our own doing. Up to 56 pieces were on their way to the disk, and the ledger's write waited behind them all.
Allowing 8 MB at a time cost no throughput, 298 MB/s against 297 and 301. Answers of `unavailable` fell from between 31 and 2,841 in a round to between 6 and 78.

## What it gained elsewhere

Alternately on the same machines, with every bank able to finish:

| ingest, MB/s | before | after |
| --- | --- | --- |
| 60 banks on 6 nodes | 280, 281 | 299, 308; with a window of 16: 303, 287 |
| `stampede.toml` on 30 nodes, one run of two rounds | 1,388, 1,413 | 1,484, 1,483; with a window of 16: 1,406, 1,355 |

Choosing the least busy replica helps the download too. For 300 banks on 30 nodes the p99 added wait was 1.35 to 1.56 s without it
and 1.14 to 1.37 s with it, four rounds each. A window of 24 gave 1.16 to 1.50 s and one of 6 gave 1.60 to 2.09 s, so it stays at 12.

A large window could hurt where links are the limit, since each piece holds a buffer. So it grows beyond 12 only after a visit of under a second.

## What it costs on fast hardware

We tuned the gate on nodes that take 50 MB/s, and believed that its pacing would follow faster ones. **It does not follow well enough.** On one machine with a
fast disk, the stampede took 16.7 s against the baseline's 13.6. To find the cause, three builds of 89c288e ran one round each, in random order, with their data in memory:

| | ingest in six runs, MB/s | median |
| --- | --- | --- |
| as it is | 1,249, 1,222, 1,033, 955, 1,234, 606 | 1,128 |
| with no gate | 1,587, 1,622, 1,622, 1,829, 1,770, 993 | 1,622 |
| with 800 MB at a time to the disk | 619, 1,232, 1,382, 1,113, 1,145, 636 | 1,129 |

So it is the gate. The likely part is its pauses, of 0.4 to 2 s for a 200 MB update, which are long where 40 updates take 5 s in all. Banks pick their
gates at random, so at the end one gate may still be letting its line through singly, on an idle cluster.

### When the gate is not needed

We did not tune the pauses. A node knows its share of the updates that the round still lacks, and how fast it has stored pieces in the last 2 s or so. If that
work fits easily, no overload threatens, and the gate can stand open. The rate starts from zero, so a rush meets a shut gate until the node has shown its speed.
The margin is fourfold, because one disk's first burst was over four times its real speed. We built two rules, and timed them alternately with the old gate.
The cells are p99 round times in seconds, for the worse round of each run, and then the median number of `overloaded` answers in a round.

| stampede | always a gate (570fec2) | open if the rest fits in a quarter of the time left (74e7d81) | **and in 10 s** (19af11c) |
| --- | --- | --- | --- |
| one machine, data in memory, 40 banks | 8.8, 8.1, 8.5, 8.6; 13 | 5.7, 5.5, 5.9, 6.0, 5.5; 0 | 6.3, 6.1, 6.2; 0 |
| 6 virtual machines, 60 banks | 27.8, 28.4, 27.7; 95 | 30.0, 28.2, 28.0; 309 | 28.9, 30.0, 26.2; 108 |
| 6 virtual machines, 180 banks | | 71.9, 79.7; 2,661 | 74.0, 80.4; 1,153 |
| 30 virtual machines, 300 banks | 33.8, 34.1, 32.2, 31.1; 670 | 34.1, 33.1, 32.6, 31.3; 1,773 | 32.4, 35.3, 31.7, 30.1; 692 |

Both rules mend the fast case. On slow nodes all three are within the noise, though on 6 nodes the old gate may be 3% ahead.

**We guessed that a long flood would be slow**, as it was before there was a gate, and ran 180 banks to show it. It was not: with a window of 32 and the
least busy replica, tickets order it well enough. So the choice was close. The first rule is 0.5 s faster in memory. The second turns away well under half as many
calls on slow nodes, and a piece that is turned away crosses a bank's link twice. It also bounds the harm of a wrong estimate to 10 s of work, whatever the deadline. We kept the second.

Its price: banks that never come still count as work, so with many absent the gate never opens, and behaves as it did before. And a node that has lost its last shard
in a round has no work, so its gate stands open. It had no acks to judge by anyway.

Overload is unharmed: 96 to 111% of the best rate in six rounds, two of them with the nodes' clocks spread over 50 s. Those machines were faster than the
workload supposes, so we also offered 430 banks, 3.3 times the capacity, and kept 93 and 100%.

## Where it stands

[older-figures.md](older-figures.md#overload) has the final runs. Publication under overload still takes 1 to 2.6 s,
where it takes 0.1 s otherwise. A bank that waits at the gate shows that wait as receipt wait.
