# A bank that waits costs almost nothing

**Since then:** A busy node also bounds [the uploads between its door and their entries](window.md).

This replaces the gate of [overload.md](overload.md). Tickets, probes and meters ([admission.md](admission.md)) remain.

## The problem

At 51b61273, more load gave fewer receipts. Five nodes with half a core between them took about 240 banks in 20 s, and 12 to 23 when 2,500 came
([bug 200](bugs/200-a-burst-starves-the-ledger.md)). After a restart with 2,400 waiting banks, no node joined within a minute. There were three causes.

- **Work came before admission.** A bank's call for the key read the ledger, and each refusal made it close its connection. 2,500 banks opened 40,000.
- **The gate's pace was a constant**, made for 100 MB/s. Slow disks had up to 80 uploads half done at the close.
- **A turn covered a piece's way over the bank's link**, for up to 100 ms. So 16 turns held a node to 46 MB/s if banks were slow, and were far too many
  if the node was ([bug 120](bugs/120-a-rush-holds-a-straggler-back.md)).

## The design

| part | what it does | what it measures |
| --- | --- | --- |
| the porch (`transport/porch.go`) | puts off a new bank's handshake, and computes few at once | whether the node has joined; how long goroutines wait to run |
| the door (`admission/door.go`) | holds a bank's first call, with pulses, while work is overdue | the median age of the pieces being stored and copied, and of ledger reads if the processor is short |
| places | bound the uploads that are let in, but whose load has not shown yet | one more for each that shows while there is slack; half as many when work is overdue |
| turns (`admission/turns.go`) | bound the pieces being stored and copied, the earliest upload first | how long a turn takes |

Work is overdue after 250 ms, plus the quickest time of the last minute, plus six round trips to the farthest node. Time on the bank's own link never counts.

**A place is not held for a whole upload.** It comes back when the bank's first piece, or its copy, has been stored at that node, or after half a second and the node's own
usual times. From then on an upload counts only by the work that it causes. So a slow, stalled or lying bank has nothing to hold, and no node has to believe what a bank says.
A ticket keeps a bank's place for one turn at each door. A first version let a bank have its read fail again and again from the front of the line.

**No round trip is added.** A bank asks two nodes for the key at once, as before. It waits at the first, whose answer has the ticket, and the second refuses if it has a queue.

Weighed on paper, and not built:

- **A place for the whole upload, held by a connection.** A prototype with places set by hand showed that this flattens the curves. But slow banks need a hundred places
  where slow disks need one, and a node cannot tell a stalled bank from one that waits for another node.
- **Ask the second node only once the first has let the bank in.** That saves a refused connection for each waiting bank, and costs a far bank two round trips on an idle cluster.

## What was measured

All on one virtual machine, which other work held at a load average of 40 to 350. **The figures for the processor varied by up to a quarter between runs of the same code**, and by
which core the nodes had. Each cell is one run, unless it lists more. `make overload` repeats the experiments, and checks the sums. It did so here for the disk after the change, and
for the restart at 4fd5cddf. The other runs used a script that stops at the deadline, or reads only the count.

![Receipts against the load, before and after](door-goodput.svg)

| receipts by the deadline | code | 1x | 2x | 5x | 10x |
| --- | --- | --- | --- | --- | --- |
| half a core for five nodes | 51b61273 | 181, 242 | 124, 147 | 27, 57 | 12, 23 |
| | the door, on one core | 238 | | | 245 |
| | the door, on another at the same time | | 197, and later 170 | 200 | |
| disks of 5 MB/s | 51b61273 | 51 | 24 | 44 | 28 |
| | the door | 62 | 64 | 62 | 58 |

The graph has the means for 51b61273, and the first runs with the door. On either core the curve is flat. Across the two, the worst run has 69% of the best, so these runs cannot show the aim of 85%
by themselves. Nor can they show that the best is as high as before: 51b61273 got 184 to 242 at 1x. A bank now also makes more calls than then, to three nodes for the key and to confirm its receipt.

| first receipt after a restart | 10 banks | 2,400 banks |
| --- | --- | --- |
| 51b61273 | 2.9 s | none in 60 s |
| handshakes put off, but banks that come back still ask two nodes at once | 2.5 s | 5.8 s |
| as it is, on a busier machine | 4.4 s | 5.6 s |

### On an idle machine

51b61273 and 4552f06b ran alternately, three times each, on an idle machine of 32 cores. Five nodes had half a core between them, and banks with updates of 1.4 MB arrived evenly for 20 s.
The four loads ran side by side, each on eight cores of its own. These runs stop at the deadline, and check no sum.

| receipts | 250 banks | 500 | 1,250 | 2,500 | the worst overload, against the best |
| --- | --- | --- | --- | --- | --- |
| 51b61273 | 147 | 49 | 15 | 7 | 5% |
| | 215 | 213 | 46 | 0 | 0% |
| | 236 | 188 | 35 | 13 | 6% |
| 4552f06b | 205 | 225 | 208 | 210 | 92% |
| | 238 | 274 | 262 | 248 | 91% |
| | 241 | 286 | 263 | 252 | 88% |

With 560 banks on links of 2 MB/s, three nodes of 4552f06b took 360, 340 and 386 MB/s, which is 120, 113 and 129 for each. The sums were right, the p99 added wait was
2.6, 3.7 and 1.1 s, and no node used more than 898 MB. [In an earlier series](cost-of-overload-and-witnesses.md) 51b61273 took 133 to 138 MB/s, with an added wait of 35 to 37 s.

### What each change gained

| step, with receipts at starved nodes | 2x | 10x | what was still wrong |
| --- | --- | --- | --- |
| the door, and a porch that believed each calm quarter of a second | 348, 270 | 172, 165 | up to 400 banks in a node's line, each after a handshake |
| the processor counts as short for 2 s | 187, 200 | 245, 142, 178 | a refused handshake still went through `net/http` and `crypto/tls`: about a fifth of a profile |
| the porch reads the first message itself | | 217 | that is now 3% of the profile |
| reads may wait 750 ms, not 250 | 205, 216, against 165, 191 beside them | | |

**The limit.** We began with one handshake for each waiting bank as the least that it could cost. But one takes about 1.1 ms here, so 2,250 would take a quarter of the 10 s that the nodes have.
A bank that is not greeted costs only a socket, and the price is that it hears no position until the node's line is short. Nodes that are short of anything else greet everybody.

**Slow disks.** With 4 places at the start, and work overdue only after twice the quickest time, they gave 51 at 1x and 38 to 47 at 10x. The first rush had made the quickest time itself 0.6 s.
With 2 places and the quickest time counted once, they gave 63 and 62. Narrow links, with trials and third copies switched off, gave 31 of 57 at 5x before that step, and 31 at 1x and 36 at 10x after it ([budget.md](budget.md) has more).

**Slow banks.** 560 banks at 2 MB/s offer three nodes 133 MB/s each. On six busy cores, shared with the banks, the nodes took 87 to 91, against the 46 of 51b61273, and used all the processor that there was.
A trace also showed a second cap that we had not foreseen. A slow bank's window grows to 12 pieces, each of which holds a buffer, so the memory served only 39 banks at a time. Once half of it is in use,
a node now reads one piece of a bank at a time. At a third of the size, with a third of the memory, that took the three nodes from 107 and 106 MB/s to 133 twice, which is all that was offered.
The p99 receipt wait fell from 4.8 to 0.5 s. **120 MB/s for a node was not reached at full size on this machine.**

**Bug 120.** In the case with real processes, all five stragglers got in, but late: at 14 to 18 s, where they need 6 and the deadline is 17. In the case of bug 200, 300 banks heard `overloaded` 1,375 times
and none got a receipt in time. Those 300 processes shared three cores with the nodes, at a load average of 350.

### What it costs

- **A rush at a quick cluster is a little slower.** 30 banks of 60,000 values came at once to five nodes on three cores. The first round closed after 0.45 to 0.50 s, against 0.37 to 0.38, since there are only two places at first.
  Later rounds took 0.34 to 0.38 s, against 0.31 to 0.35. To refuse a bank's other calls only once the line has lasted half a second changed that by less than the noise.
- **Memory.** Pieces are now read before they have a turn, so the buffers fill sooner. With at most 32 turns, and a bank's next piece left unread until its last has one, a node's peak was 828 MB for 16 banks of 200 MB. With 64 and without that, it was 853.
  The 560 slow banks then took 813 MB, in a run whose processors were so busy that the three nodes took only 193 MB/s.
- **The close is not protected.** At 10x, 2,300 banks began to wait for the result at the deadline, and the round published 26 s later. The load generator was starved too, and the cause was not traced.
- A bank behind an HTTP proxy names no errand, so it costs a handshake. The door hears nothing of other nodes' queues, except through the time that copies take.
