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

## Busy is not slow

With no fault, no node was marked by a jury in these runs: 14 quick rounds of 100 banks with the whole cluster on two cores, a stampede of 24 updates of 200 MB on two cores,
and quick rounds with every node's link at 8 and at 2 MB/s. In the last, the older rule for laggards set one node aside for a moment.

On six saturated machines of two cores, the older trials marked a node slow for 12 s while its host took 53% of its time. Over the round it took in as much as the others.
A trial there times a queue. So a busy node no longer tries one that stores half as much as it does, and at least 20 MB/s. That has a test, and has not run on such machines.
The rates are means over up to 10 s, so on a saturated cluster a disk that turns slow is marked about 5 s later than before.

## Why quick rounds had gone from 0.33 to 0.40 s

No commit had made them slower. **Five seconds after its start, a voter left its own member** for the next one, and came back five seconds later.
Its first calls had failed while the ledger had no leader, and nothing ever cleared that note. Each write then took 64 ms in place of 22 or 43.
So rounds 2 to 10 took 0.39 s and later ones 0.30, and the median depended on whether a run had 12 rounds or 16. It did not happen in a run whose ledger had a leader at once.

The note now lasts a second. A node that has left its member tries it again after 0.25 s and at each election, where it waited 5 s. That was also most of why the round after a fault was slow.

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
