# Nodes that are slow, not dead

**Since then** "late" follows what is measured for each peer, and trials have [a budget](budget.md).

## The problem

At 6ec6afc, two neighbouring nodes of twelve held to 40 Mbit/s made banks wait about a minute, left some out, and the status
called every node "ok". A ping and a health check are a few bytes, and pass on any link. With two copies the matter is sharper: a
shard whose first two replicas are slow cannot get two acks quickly from anywhere.

## Finding a slow node

Only the last of these was built.

| option | why not |
| --- | --- |
| a limit on the time of a copy | Under overload every copy exceeds any limit, and the nodes would throw each other out. |
| compare the times of real copies | A node copies to only two to four others, and half of those may be slow. A node whose shards have moved gets no copies, so nothing would show that it has recovered. |
| let each node measure itself | It cannot tell its own slow link from slow peers, or from a busy day. |
| **a trial, started by a late copy or fetch** | Chosen. The suspect and three others store, read and send the same 2 MB. It costs nothing while nothing is late. |

A node fails a trial if it takes over half a second, and four times as long as the middle one of the others. The judge says so in its
health, its watchers try the suspect too, and one that sees three failures in a row marks it. So a mark takes two nodes. The rule in
the ledger allows at most a third of the nodes to be marked. A suspect must answer a health check before each trial, so that a paused
node is still governed by `replace_after`.

Rounds that have not retired move off a slow node, and it hands over the ledger's leadership. Its old results and its vote stay, since an idle
slow machine can serve those. Where there is no spare node, it becomes the standby.

A marked node is idle, so passing means less. To be cleared it must be twice as quick as it had to be to stay, for 8 MB, three times in
a row. Each relapse within ten minutes doubles that count, up to five minutes of trials.

## What a bank does meanwhile

A mark takes about four seconds, and a download takes less. [stopped-or-slow.md](stopped-or-slow.md) rejected hedging because it doubles the bytes
under load and on a bank's own slow link. Two things make it safe now.

- **A late request is moved, not doubled.** If banks kept reading from two drowned replicas, the standby could never get the shard from them either.
- **A request is late only if the bank's link is provably idle.** The requests that have ended give a lower bound on that link's speed. Nothing
  moves until the link has had one and a half times as long as all those under way need together. We first meant to compare with the median time alone, but
  connections share a slow link too unevenly for that. A transfer that was held at the gate or refused as overloaded moves nothing.

## Figures

One run each, on one shared and very busy machine: `slow-machines.toml` cut to 100 banks in 40 s, on 12 nodes. They are p99 waits, and all banks were in every round.

| round | added wait before | after | receipt wait before | after |
| --- | --- | --- | --- | --- |
| healthy | 0.6 s | 1.3 s | 0.2 s | 0.1 s |
| two links of one shard at 2.5 MB/s | 7.6 s | 0.8 s | 38.5 s | 5.7 s |
| two disks of one shard at 5 MB/s | 7.3 s | 0.7 s | 12.7 s | 3.5 s |
| two links at 1 MB/s from the close | 30.3 s | 2.6 s | 0.1 s | 0.3 s |

In the last round the two shared no shard. **The worst case is still near 10 s with only 100 banks**: two replicas of one shard at 1 MB/s
from the close. The standby must then get the shard over a link that every bank has just asked for it too. Three rounds gave 15.9, 15.6 and 2.6 s at first, where
15 s was the length of the fault: banks left the waiting standby and went back. Shunning every late node for 30 s gave 15.1, 7.3 and 10.4 s. Shunning only those that
have delivered nothing gave 7.6, 9.3 and 10.1 s, and was kept.

On 6 nodes,
a leader whose link was slow for a whole round gave an added wait of 1.4 s, and one at 1 MB/s from the close 5.4 s. With all six disks at 5 MB/s under a rush of 50 banks, no node was marked, and
the added wait was 77.8 s. Run side by side, it was 72.4 s, and 76.8 s before the change.

## A leader too slow to be marked

An independent check held the ledger's leader to 0.1 MB/s for good, and six nodes stood still for the six minutes until the run gave up. Heartbeats still
trickled out, so nobody stood for election. But the mark is a write to the ledger, and the hand-over began with one, and both timed out.

The first attempt had a marked leader step down by itself. That did not help when the mark could not be committed. Now the followers decide: when a majority
answer each other promptly, and each has had four more probes of the leader time out than not, one of them forces an election. A busy cluster does not set that
off unless its followers are quick, and nor does one bad link. Seconds until the round of six banks published, one run each:

| nodes | the leader's link, MB/s | before | a marked leader steps down | the followers decide |
| --- | --- | --- | --- | --- |
| 5 | 0.5 | 2.6 | 2.4 | 2.4 |
| 3 | 0.1 | 16.2 | 14.7 | 10.8 |
| 6 | 0.1 | 87.4 | 16.7, and the run was not over after 100 | 7.4 |
| 6 | 0.02 | 37.6 | 15.5 | 5.6 |
| 9 | 0.05 | over 100 | over 100 | 6.6 |

## Smaller decisions

- **`replace_after` is 10 s, and was 20.** Replacing a replica of an open round now costs one partial sum and a few seconds of pieces. The results of
  the retained rounds still move too, so it stays longer than a restart and an election take. This was reasoned, not measured.
- **A disk that hangs only on reads** makes its node unfit after 10 s in which a read was under way and none ended, as [writes](hung-disks.md) do.

## What went wrong

The first judge went on counting a node's passes after it had cleared it. A node that relapsed within three seconds was cleared again
at once: 271 changes in a simulated half hour, where the test allows 22.
