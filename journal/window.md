# A window between the door and the entry

**Since then:** The stalls at slow disks [have been traced and mended](slow-disks.md), and narrow links have been run.

## The problem

Five nodes with half a core between them gave fewer receipts under overload than at c092c165 ([half a byte](half-a-byte.md#overload)).
Saturated machines paid more for each byte than comfortable ones, and their slowest receipts waited three times as long as the typical one ([six nodes again](where-the-time-goes.md#six-nodes-again-commit-a2631b48)).

**Both had one cause: too many uploads were under way.** On the starved nodes about 28 were between the door and their entries, and each took 3 s. Ten give the same throughput.
On six nodes with a sixth of a core each, an upload that its link allows in 2.5 s took 18 s longer.

- The door's gauges time a piece from its arrival. A busy node's queues are before that, in the kernel and the scheduler, and look like slow banks.
- A door [keeps pace](cost-of-memory.md#a-door-that-keeps-pace) with the others however busy it is. So each bank that one door lets in can bring in about four more.
- Every step of a checkpoint waits for the slowest of five nodes. A write to the ledger took 20 to 1,000 ms behind the uploads, and a cycle has four in a row.

Go has no priorities among goroutines. The only way to put the work that finishes receipts first is to keep the queue before it short.

## The design

While the processor is busy, a door has only so many banks between itself and their entries (`admission/window.go`). That window is the door's part of the entries that its group gets in 1.5 times the quickest such time, and at least two.
If uploads are as quick as ever, it grows by half each time. If they take longer, it shrinks. The time includes every queue at every node, and all doors count the same entries, so no message is needed.

| the case | what happens |
| --- | --- |
| A slow or stalled bank | It leaves the window once it is on course for four times the usual time |
| A host that only stalls now and then | The processor counts as busy only if over half of the looks find goroutines waiting and half of the cores at work, and the machine is under 40% idle. A want of memory on a short processor counts too |
| A node has time to spare, and the others have none | It applies its window on the word of two neighbours |
| The load ends, or pauses | After a second, the window doubles every 1.5 s |
| Banks [send both copies](sending-twice.md) | Such an upload counts for half its time, and the window is twice as large |
| Later banks have slower links | The window shrinks, and their uploads become no quicker. Their time then counts as the quickest |
| One line is longer by chance | That door's window grows, to at most twice the others'. It hears the lines in its neighbours' health |
| A round of small updates in one shard | It has no window, since its rush is through before one could be measured |

Six smaller changes came with it.

- **The porch greets every bank whose upload is large.** A short processor kept the line at about a dozen. The others waited for their handshakes without a ticket, were refused after 25 s, and began again elsewhere.
- **The porch greets first whoever has waited longest,** by the bank's own word. With 10,000 banks the wait for a ticket was 4 s typically and 120 s in the slowest 1%, and to be refused after 25 s made it a lottery. This has only a test, and no measurement.
- **A late mark and the next checkpoint are one write.** Checkpoints are no more frequent than their spacing allows.
- **A node that has reported its sums waits for its watch,** and no longer reads the ledger before it reports those that it has copied as a standby.
- **A pending bank has the replicas asked only once the sums stand still.** That took the calls between nodes for it from seven a bank to two.
- **A node that is busy on little processor time marks no other as starved.** A process that has had a rest wakes promptly for a while. In one run at ten times the load, two of five equal nodes were marked within 7 s, their shards moved, and 78 banks had an entry by the deadline.

The rule that shut the door for late sums has gone.

## Starved nodes

Commits c092c165 and b8e30f59 ran alternately, three times each, on an idle machine of 32 cores. These are the experiments of `make overload`, all eight loads at once, on four cores each.
The runs stopped at the deadline, and checked no sum. One whole run of e370968d at 10x, on a busy machine, gave 145 receipts in time and the right sum.

![Receipts against the load, before and after](window-goodput.svg)

| receipts by the deadline | commit | 1x | 2x | 5x | 10x | 10x against the best | the worst overload against the best |
| --- | --- | --: | --: | --: | --: | --: | --: |
| half a core for five nodes | c092c165, while the host withheld 278 core-seconds | 14 | 22 | 67 | 84 | | |
| | c092c165 | 138 | 120 | 67 | 139 | 100% | 48% |
| | | 146 | 119 | 112 | 137 | 94% | 77% |
| | b8e30f59 | 149 | 168 | 160 | 176 | 100% | 91% |
| | | 172 | 178 | 153 | 176 | 99% | 86% |
| | | 174 | 152 | 186 | 180 | 97% | **82%** |
| disks of 5 MB/s | c092c165, with that host | 42 | 31 | 40 | 45 | 100% | 69% |
| | c092c165 | 37 | 38 | 40 | 39 | 98% | 95% |
| | | 40 | 52 | 40 | 37 | 71% | 71% |
| | b8e30f59 | 39 | 51 | 34 | 52 | 100% | **65%** |
| | | 30 | 33 | 47 | 44 | 94% | **70%** |
| | | 37 | 35 | 51 | **2** | **4%** | **4%** |

**With starved nodes, every run is above every run of c092c165, and ten times the load costs nothing.** One overload of nine missed the 85%. A mark saves about 20 entries at once, so the count depends on whether one falls just before the deadline.

**With slow disks the promise does not hold.** 49 to 67 banks had an entry in every run, but their receipts come in a few large steps. In the run with 2 receipts, 49 had an entry. Its logs were not kept, so that stall has not been traced.

Two earlier series had earlier forms of the window. In the first, it gave 118 to 212 receipts in 24 runs, and c092c165 27 to 163, both rising as the machine warmed up. The first runs were the worst, with 118 and 124 beside a best of 159.
In the second, the host withheld 85 to 510 core-seconds from each run. The window then gave 16 to 117, and c092c165 beside it 18 to 80, which was more in one pair of twelve. With slow disks those gave 26 to 50, and 31 to 46.

### What each change gained

These are single runs on a busy machine, so differences of a fifth mean little. Each cell has the receipts and then the entries by the deadline.

| step | 1x | 5x | 10x |
| --- | --- | --- | --- |
| commit c4827ed2 | 82, 138 | 95, 118; 100, 164 | 78 entries |
| every third copy pushed, and no other change | 128, 161 | 50, 126 | |
| the shorter cycle, and a window of twice the quickest time with no bound at the start | 119, 132 | 82, 125 | |
| the shorter cycle, and a fixed window of 1 | | 83, 91 | |
| the same with 2 | | 110, 121 | |
| a window of 1.5 times, which starts at 2; the line's weight; no marks by starved nodes | 127, 141 | | 144, 177 |

To push every copy cures the wait for a mark, and not the door: at 5x the pieces took 1.4 s, nodes lost touch with the ledger, and entries became pending all the same.
With a window of 1 the nodes still used all their time. About half of it does not depend on the number of banks. The largest part is the collector, at a tenth of the profile, and the rest is spread over pings, health, the ledger and the sums.

**Refusals stay cheap.** At 10x the nodes had refused or kept waiting over 2,000 banks, and 120 stood in their lines, against 552 before. At 5x, accepting and refusing took under 3% of the profile, and the nodes' side of all handshakes 7%.
At 10x those had been 15%.

## Saturated nodes

Six nodes had 0.14 and 0.2 cores in turn, and 120 banks of 50 MB came within 20 s on links of 20 MB/s. The machine was busy, and the runs are in their order. The later commits have others' changes too, and in the last of them banks send both copies.

| commit | MB/s | nodes' core-s a GB | read; written | most resident, MB | an upload beyond its link's 2.5 s | receipt wait: typical; slowest |
| --- | --: | --: | --- | --: | --: | --- |
| c4827ed2 | 64 | 13.3 | | 910 | 18.3 s | 53; 74 |
| the first window | 115 | 8.8 | | 476 | 1.8 s | 17; 32 |
| e370968d | 108 | 9.6 | 0.36; 2.46 | 759 | 4.7 s | 23; 34 |
| c4827ed2 | 89 | 11.1 | 0.64; 2.64 | 1,474 | 7.8 s | 42; 51 |
| e370968d | 129 | 8.1 | 0.25; 2.34 | 552 | 3.5 s | 17; 27 |

A queue that grows evenly and is served in order has a slowest wait of twice the typical one. These runs had no limit on memory.

On six machines of two cores, all 300 banks of the brief's round began at once. Each row is one run.

| the window | uploads under way | an upload, s | read back | MB/s |
| --- | --: | --: | --: | --: |
| the first one, for its first 45 s | about 20 | 4 to 10 | | about 470 |
| the same in the whole round | about 55 | 23 to 35 | 0.94 | 378 |
| kept through calm moments, with banks that send both copies (69c2f524) | 15 to 31 | 10 | 0.31 | 404 |
| the same, with twice the least window for those banks (8051bc88) | 25 to 62 | 21 | 0.59 | 410 |

The last step was undone, and the result of that has not run on separate machines.

## 10,000 banks in three sites

The window first made this round slower. On 15 machines it published after 293 s, with the nodes a quarter to a half idle, and they took 20 to 50 MB/s each in the first 25 s.
An upload of 16 MB between far sites is mostly round trips, so about 200 must be under way. The window began at two for each door, and any spread in those times shrank it.

A door may now always have under way what a node takes at 100 MB/s in 60 round trips to the farthest node. That is 28 such uploads at 80 ms. It changes nothing within one site, or for updates of 200 MB.
On the same machines the nodes were then 3 to 25% idle, apart from one that its host starved ([the run](where-the-time-goes.md#10000-banks-with-all-of-it)). We tried only that one pair of constants.
Starved nodes in far sites now have a wider window than the measurements above had, and were not tried.

## Wrong guesses

- **That a busy node is busy all the time.** Saturated virtual machines were over 30% idle in a sixth of their half-seconds. Each lifted the first window, and uploads that were slowed by that then passed for slow links and left it.
- **That the quickest time can be learnt at any load.** Whatever is let in at the start sets it for the whole round. So the window stays at its least for the first eight uploads, or for 10 s.
- **That more looks at the door do no harm.** To time uploads, a door also looked while it had no line, and lost half its places at any moment's strain. Banks then waited up to 2.6 s at a machine that was mostly idle. A test shows the cause and the fix, which has not been timed.

## What stands in the way

- **Slow disks gain nothing,** since their nodes are not busy. The ledger's writes and the sums share the disk with about eight pieces, and a cycle takes 3 to 7 s. [A short queue at the disk](slow-disks.md)
  made that 2 s, but the more frequent checkpoints took the disk from the pieces: 45 receipts and 53 entries at 5x, against 39 and 58, and 53 and 62. It was left out. Narrow links were not run.
- **The quickest time is never measured again under less load.** A round that starts badly keeps a window that is too wide. A door could drain to its least now and then, at some cost in throughput.
- **Groups are not in order with each other.** A bank of a slow group waits longer than one of a quick group, whatever the doors do.
