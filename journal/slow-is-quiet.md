# A slow link is set aside as a silent node is

## The problem

[A slow link cost more than a dead node](what-a-fault-costs.md): 4 s at a replica, 13 s at a site, and 13 to 20 s at the ledger's leader.
We traced every call of such a round. A jury sat 0.2 s after the fault, and acquitted the node, since it had answered.
Raft's streams then stalled behind 30 pieces for 6 s, so no mark could be written. The hand-over came after 9 s.

## The design

**A juror also has the node move bytes** (`control/links.go`). It sends 128 KiB and gets as much back, beside its usual question.
If that is late, it does the same with three nodes of other zones, replicas first. The verdict is the jury's, and the mark is `quiet`.
A juror that finds the leader slow or silent tells its own voter, and the old rule for a late leader does the rest.

| rule | why |
| --- | --- |
| A ping that takes twice as long as those to other zones calls the jury | A slow node lengthens its own patience. In one run no watcher missed it for 4.8 s |
| A juror that finds it silent counts with those that find it slow | A lossy link seems one way to some, and the other way to the rest. In one run neither had a majority for 4 s |
| The limit is about 0.4 s only in a small round with few banks, and otherwise 3 s | Hundreds of flows can fill a sound link, and a large round is dear to move |
| The references are replicas, and most must be three times as quick | Where every link is narrow, an idle spare is quick and proves nothing |
| A juror whose references were slow pauses, for twice as long each time | A fixed pause of 20 limits let one unlucky trial block the jury of a site, which needs all three sound voters. We suspect that in a run of 6.4 s |
| One zone in a round at most | The spare may be slow only for the work that it has taken over |

**A slow link must then be kept empty,** because every signer still waits for that node's word, for up to 2 s. Four things filled it, and each showed in a trace as a question that took 1 to 2 s.

| what filled it | now |
| --- | --- |
| Banks' third pieces, which went on for 3 s after they were no longer needed | A call that moves a file ends after 0.5 s |
| Banks' questions for the key | They skip marked nodes while four others work |
| The slow node's own trials of the others, and twelve echoes at once as their references | A marked node holds no trial, and trials share their references |
| Trials of 2 MiB by up to five nodes, and then by one every 3 s | A marked node first gets three echoes of 24 KiB. One that a jury found slow is marked `slow` at its first failed trial |

A bank's question about its third disk also gets a second call beside it now, in a short round.

## The measurements

These are p99 added waits in seconds, on an idle machine of 32 cores, three runs each. `benchmarks/faults.py` ran four cases of `quick-rounds.toml` at a time.
The rows with a star are from commit 963b58fc, and the others from 59458007. Nobody was left out. The figures before are single runs from [the earlier entry](what-a-fault-costs.md).

| fault | before | the struck round | the next round | target |
| --- | --- | --- | --- | --: |
| a replica's link carries 0.4 MB/s from the peak \* | 4.0 | 0.83, 0.74, 1.13 | 0.91, 0.86, 0.45 | 3 |
| the leader's does \* | 13 to 20 | 1.44, 1.31, 1.79 | 0.59, 0.54, 0.46 | 3 |
| a site's do \* | 13 | 1.77, 1.66, 1.52 | 0.94, 1.15, 2.38 | 3 |
| the leader's site's do \* | | 1.99, 1.74, 1.66 | 0.54, 0.73, 1.52 | 3 |
| the same, on the later commit | | 2.00, **3.47**, 2.08 | 0.98, 0.48, 2.44 | 3 |
| a replica's link, from the close \* | | 0.53, 0.52, 0.62 | 0.51, 0.45, 0.68 | 3 |
| the leader's, from the close \* | | 0.32, 0.29, 0.28 | 1.18, 1.05, 0.72 | 3 |
| a site's, from the close \* | | 0.53, 0.28, 0.63 | 0.65, 0.92, 0.98 | 3 |
| a replica's disk takes 5 MB/s \* | 2.0 | 1.63, 0.45, 0.43 | 1.63, 1.90, 1.59 | 3 |
| a replica runs 3% of the time \* | 1.9 | 1.17, 1.00, 1.25 | 0.78, 1.42, 0.49 | 3 |
| a replica is killed at the peak \* | 1.13 | 0.51, 0.63, 0.74 | 0.45, 0.49, 0.43 | 1.5 |
| the leader is killed at the peak \* | 0.46 | 0.80, 0.48, 0.47 | 0.41, 0.43, 0.46 | 1.5 |
| the leader is killed at the close | 0.56 | 0.48, 0.36, 0.30 | 0.43, 0.47, 0.49 | 1.5 |
| a replica is paused at the peak | 2.54 | **2.43, 2.49, 2.49** | 0.58, 0.47, 0.49 | 2 |
| the leader is paused at the peak | 2.54 | **2.38, 2.40, 2.46** | 0.64, 0.64, 0.59 | 2 |
| a replica is paused at the close | 2.79 | 0.57, 0.89, 0.55 | 0.67, 0.46, 0.67 | 2 |
| the leader is paused at the close | 0.80 | 0.66, 0.91, 0.93 | 0.60, 0.43, 0.65 | 2 |
| a replica is paused in the download | 0.85 | 0.68, 0.69, 0.73 | **2.14**, 0.63, 0.65 | 2 |
| the leader is paused in the download | 2.45 | 0.41, 0.74, 0.71 | **2.12, 2.15, 2.14** | 2 |
| a site is silent from the peak \* | 2.51 | 2.40, 2.38, 2.36 | 0.44, 0.45, 0.45 | 3 |
| the leader's site is | 2.52 | 2.36, 2.39, 2.39 | 0.46, 0.42, 0.47 | 3 |
| a site is silent from the close | 1.38 | 0.56, 1.10, 2.51 | 0.60, 0.50, 0.45 | 3 |
| the leader's site is | 2.78 | 0.31, 0.90, 0.98 | 0.64, 0.45, 0.45 | 3 |
| the leader's site, from the download | 0.78 | 0.74, 0.70, 0.73 | 0.63, 1.03, 1.30 | 3 |

A fault "at the close" often strikes after the witnesses have answered, and then costs no 2 s. So those low figures are no gain of this work.

| | three runs | target |
| --- | --- | --- |
| healthy quick rounds, the median of 14, on c4827ed2 | 0.39, 0.42, 0.29 | 0.4, and aim at 0.3 |
| alternating with those, on 8c6cd24c | 0.32, 0.29, 0.31 | |
| on 59458007 | 0.30, 0.33, 0.34 | |
| its first round, and its second | 0.75 to 0.77; 0.43 to 0.47 | |
| `brief-rate.toml`, healthy, on 351cb938 | 0.75, 1.07, 1.07 | 1.5 |
| its second round, with a kill at the peak | 0.55, 0.65, 1.59 | 2 |
| the nodes' processor time in a quick round with a kill, against one without | 0.82 to **1.25** in nine runs | 1.2 |

Nothing here was aimed at `brief-rate.toml`. Its earlier 2.06 s came from a run on eight cores, and these had all 32.
The bench asks for the status throughout a round with a fault, which was part of the earlier 1.58 times. The script now compares with a round that has a harmless fault.

With the jury's trial alone, on 8c6cd24c, the four slow links took 1.2 to 3.4 s, and once 6.4 s. The rest came with keeping the link empty and with the shorter pause, which were not timed apart.

## Busy is not slow

With no fault, no node was marked by a jury in these runs: 14 quick rounds of 100 banks with the whole cluster on two cores, a stampede of 24 updates of 200 MB on two cores,
and quick rounds with every node's link at 8 and at 2 MB/s. In the last, the older rule for laggards set one node aside for a moment.

On six saturated machines of two cores, the older trials marked a node slow for 12 s while its host took 53% of its time. Over the round it took in as much as the others.
A trial there times a queue. So a busy node no longer tries one that stores half as much as it does, and at least 20 MB/s. That has a test, and has not run on such machines.
The rates are means over up to 10 s, so on a saturated cluster a disk that turns slow is marked about 5 s later than before.

## Why quick rounds had gone from 0.33 to 0.40 s

No commit had made them slower. **Five seconds after its start, a voter left its own member** for the next one, and came back five seconds later.
Its first calls had failed while the ledger had no leader, and nothing ever cleared that note. Each write then took 64 ms in place of 22 or 43.
So rounds 2 to 10 took 0.39 s and later ones 0.30, and the median depended on whether a run had 12 rounds or 16. One run of three escaped it, probably because its ledger had a leader sooner.

The note now lasts a second. A node that has left its member tries it again after 0.25 s and at each election, where it waited 5 s. That had slowed the round after a fault too.

## The 2 s of a witness

The timer stays. To be silent for 2 s is what "out of reach" means, and [both holes](all-but-one.md#why-it-was-taken-out) of the rule that skipped one node open for any node that is passed over.
A timer that followed the round trip would let a liar put a sound node out of reach with a load that lasts 0.2 s. So a pause before a close cannot cost less than 2 s, the time of the first question, and the close itself.

What could move is that first question. It came from the jurors, after five sixths of a patience that is 1.3 to 3 s in a large round, and from a node without a vote only after the mark.
That fits the 1.7 s that signers waited after a mark on separate machines. A watcher whose ping is 0.1 s and two round trips late now has all the nodes call the roll, in a cluster of up to 16. This has not run on separate machines.

## Options

| option | verdict |
| --- | --- |
| [Followers time a read](trials/stalled-reads.patch) | It gave 10 to 12 s. It only moves the lead, and the replica and its site remained |
| The jury marks `slow` at once | That mark lasts 10 s or more and raises an alert, so one stall of a busy machine would cost too much. `quiet` comes first |
| Jurors hold the whole trial, with the disk | It moves 30 MB for each jury, and a slow disk already costs only 2 s |
| The node counts its own bytes, so that a full fast link differs from a slow one | The best evidence for a large round, where the limit could then be short too. It needs a second question, and counters in the transport. Not built |
| Let the ledger's rule for laggards mark a second node of the zone | A spare that had not yet caught up was marked too, in a test |
| One mark in place of `quiet`, `slow` and `cramped` | The way in is now shared. The way back by trials, the standing by where there is no spare and the mark for one model would all remain, so about 100 lines could go. Not done, and the main path grew by about 400 |

## What stands in the way

- **Every close waits for a slow node's word,** for up to 2 s, where a dead node costs nothing. A packet that is lost on its link waits for TCP. We take that to be the run of 3.47 s, which has no trace.
- **A large round gives a link 3 s,** so it still costs more than a dead node. It was not timed.
- **The round after a fault is 0.1 to 0.3 s slower.** While a node is away the key comes from reads of the ledger, which is [two more round trips](short-rounds.md#why-the-views-may-name-the-key).
- **A healthy round has about 13 round trips,** with the bench's order. From the last commit to the publication it takes 0.12 s in five steps. Two could overlap with others: the close with the last commit, and the witnesses' answers with the close. Each needs a new argument.
- **The first round takes 0.75 s** for its handshakes and TCP's slow start. Nothing was tried.
