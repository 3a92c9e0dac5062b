# Shares by speed

## The problem

Every node got the same number of shards. On six separate machines, the slowest was 6% idle and the fastest 36%, and each wrote the same 31 GB.
A prototype that was told the speeds carried 1.9 times as much. What was missing was a way to measure them, within a round, with no knowledge of the hardware.

## What we built

**A speed is work over busyness.** Each node counts the bytes of pieces that it has stored in the last 4 to 10 s, and how busy three things were (`host/meter.go`):

| part | how it is measured | what that catches |
| --- | --- | --- |
| processor | the part of the clock's time in which Go's threads were not idle. If all the machine's cores are the node's, the machine's own idle time counts too | a slower processor, a host's steal, a container's quota, other programs, the network's own work, and the ledger's |
| disk | with L writes under way on average, L / (1 + L) | any limit on its rate |
| link | the node's intake, over the rate of the quickest copies that arrive | a full link, and not a slow sender |

Voters and the leader need no rule of their own, because their extra work makes them slower by this measure.

**A busy node asks.** Every probe of a neighbour carries its load. A node that is over 70% busy ([now 80%](what-a-fault-costs.md#the-changes)), beside one that is a fifth less so, asks all the nodes, and one transaction records the speeds and moves the shards.
An idle or evenly loaded cluster makes no further call. Nor does a model with small updates, whose nodes store too little to be measured.

**A move is small.** A shard keeps both nodes that have its pieces. One of them becomes the standby, and the standby may be replaced by another node, as long as the shard keeps its zones.
So no speed, true or false, brings two copies to one node or zone. A node's word counts only within three times the middle node's, and a share only between 0.25 and 2.5 times the mean.
The most that a liar gets is to be one of the two active replicas of every shard in its group. The search lowers the sum of work² / speed, with a small price for each move.

**Groups get equal speed, and not unequal numbers of banks.** A bank's group is its index modulo the number of groups, and the witnesses' proof that no receipt is lost relies on that. To swap nodes of one zone between the groups, when a round opens, has the same effect and touches none of it.

## What it gave

These ran once each, on four cores of a machine with a load average of 60 to 130, whose host took a third of its time. Every sum was checked. Each is a single first round, so it includes the time to find the speeds.

| six nodes | unequal | equal, with the same total | ratio of throughputs |
| --- | --: | --: | --: |
| processor: `cores = [0.25, 0.5]` against `[0.375]`; 130 banks of 40 MB | 66.5 s | 62.2 s | 0.94 |
| disks of 10 and 20 MB/s against 15; 100 banks of 20 MB | 78.2 s | 78.5 s | 1.00 |

Equal shares would use 0.67 of such a cluster; we did not time that. For the first row the rule that marks a starved node was off, since it acts below 0.3 cores. For the second, a patch made each write wait.
Before the first move, the slow processors showed as 1.00 busy and the quick ones as 0.38 to 0.44. The slow disks showed as 0.86 to 0.89, and the quick ones as 0.58 to 0.79, and one move was enough.
A link of 10 MB/s showed as 1.00, beside 0.06 to 0.08 at the others. That node was marked slow a moment later, so we have no run in which links alone decided the shares.

In the brief's round on six separate machines, the nodes took between 17 and 26 GB each, and were all 10 to 17% idle. In the second round one host took up to half of a machine's time, and that node's intake fell to a third of the others' within 30 s.

## What went wrong first

- **We counted every byte written as work.** A checkpoint writes dozens of sums at once, so speeds wavered by a quarter, and shards moved every 6 s. Only pieces count now, over up to 10 s.
- **The threads' time alone would have missed the real machines.** There the node used 30% of two cores, and the network's tunnel 37%, so a full machine looked half idle.
- **The disk first counted as busy by its writes over six.** That is far from proportional to its load, so a move would have overshot. It also followed the processor's stalls, and read 0.96 on a disk that was idle.
- **On the separate machines, shards still moved about every 13 s in the second round.** A machine's busyness wavers by a tenth. A new replica fetches the pieces of all uploads under way, and 1.19 and 1.32 bytes went between nodes for each uploaded, where 1.1 would do; the second round also had a kill.
  Unless some speed is off by 30%, only half of each difference is now believed. In a test, noise of 8% then moves nothing.

## What we did not choose

| option | why not |
| --- | --- |
| Time the hash of each piece, as a fixed piece of work | It needs no load, but misses the ledger's work, and overrates a difference in vector instructions |
| Time the copies between nodes | A copy is as slow as the slower end. If slow and quick nodes take turns in the ring, all copies are alike |
| Have each node write its own speed | Each write would move shards onto a node that is about to give some away |
| Balance at every change of the ledger | It could fight the rules that replace nodes. It runs only when speeds are recorded, and when a round opens |

## What stands in the way

- **A whole group that is slow gets no help from this within a round,** because a node must read all the receipts of a group that it serves. So [the trial of a group that is behind](groups-behind.md) stays.
- **A node that gets almost no processor time stores too little to be measured,** so the mark for starved nodes stays too.
- In a group of three, a node can be active for at most every shard, which is 1.5 times the mean.
- A large round's standby gets the pieces too, so little can move once it has begun. Its next round is dealt by speed.

## The first round

Six nodes whose speeds differ by two did 0.67 of what equal ones would in their first round. Their logs showed three causes.

- **The first speeds lacked the slowest nodes.** A saturated node knows its load last, so the first record had the three quick nodes and one slow one, and the two others kept their shares for 10 s more.
  The first records of two rounds on separate machines had four nodes of six, and two. A record now waits for all the nodes, for up to 6 s.
- **A move in a rush is dear.** Nearly all of 32 uploads were under way, and the new replicas fetched about a third of the round's bytes.
- **Nothing was known before the round.** The founders now run a plain loop for a moment (`speed/rehearsal.go`). It finds slower processors, quotas and a host that is busy just then. It does not find a slower disk or link.

Each row is one round of 32 banks, with `cores = [0.35, 0.7]`, on four cores of a busy machine. Equal nodes took 15.3 s.

| | closed after, s | first move, s | GB that the nodes read from sockets and files |
| --- | --: | --: | --: |
| before | 29.6 | 7 | 20.6 |
| a load after 1.5 s, and a move from 40% busy | 20.9 | 2 | 20.0 |
| the same, waiting for every node's load | 21.2 | 7 | 17.7 |
| **the rehearsal, and the usual loads** | **17.1** | before the round | 16.9 |

On twelve separate machines a single rehearsal of 0.4 s misled. It gave half the speed to a node that was among the quickest in the round, and missed the two whose hosts later took half their time. The first loads corrected that after 17 s.
So it serves machines of different sizes, and does little for those that share a host.

A wrong rehearsal harms equal nodes, so we tried three ways to repeat it. The cells are the seconds until the close, in the same rounds as above, with banks that follow moves and send twice. Unequal and equal nodes ran alternately.

| what counts | unequal | equal | what it found |
| --- | --- | --- | --- |
| the better of two, all nodes at once | 15.3, 19.1, 18.6, 14.3, 15.9, 14.8 | 16.7, 17.5, **24.5**, 16.9, 14.3, 14.4 | Once, equal nodes differed by 2.6, probably because they took the cores from each other |
| the best of six of 0.2 s, at random times | 20.8, 17.1 | 15.4, 14.0 | The slow nodes seemed up to 45% too quick |
| **the second best of five of 0.3 s, at random times** | 17.0, 14.8 | 15.1 | Every node within 4% of its part |

By the medians, unequal nodes do 0.95 of what equal ones do with the last, where the aim was 0.9. Its worse run gives 0.89, and these are few runs on a busy machine.

The early move was dropped. Under a quota, a node that is not yet saturated looks as quick as any other, and one run gave the largest share to a slow node.

Three things on separate machines had pointed the wrong way.

- **A spare was the node with the least work,** which is the slowest one once shares follow speed. In the round of a billion parameters, one that lost a quarter of its time to its host so got nearly twice the bytes of the others. The work is now divided by the speed.
- **Only stored bytes counted as work.** Banks pass over a busy replica, which then only receives and seems quicker. A fit of those machines' samples gives 5.0 core-seconds for a GB that comes in, 3.6 for one that goes out, and 1.0 for one that is read back. So a piece that is sent on now counts half as much again.
- **A standby's sums were counted twice.** A slow node becomes the standby of many shards. Its measure left that work out, and the dealer then added it. In a rush on six machines, the slowest ended half idle beside five that were full. Its speed is now scaled by its shards' roles.

The wait between moves used to grow from 10 s to 40 s and 160 s, and a record that moved nothing counted too. It now stays at 30 s.

## The plan's costs

`sealedsum plan` still had the costs of commit c092c165. Its new ones were not measured afresh, but come from runs that are recorded here:

| cost | was | is | from |
| --- | --: | --: | --- |
| an uploaded GB, core-seconds | 5 | 6 | [5.9 to 6.4](half-a-byte.md) on one machine, with the third disk before the receipt |
| the slowest machines' factor | 3 | 4 | [Six machines](where-the-time-goes.md) carried 433 MB/s on the 10 cores that their hosts left, which is 23 core-seconds a GB |
| a downloaded GB | 2 | 1 | The 3.6 of the fit above, over that factor |
| a bank, ms | 20 | 10 | Nodes spent 2.8 core-seconds more on a GB with 10,000 banks than with 300, which is 45 ms a bank, over that factor |
| bytes of the disk for one stored | 1.1 | 1.2 | 2.4 were written for each uploaded |
