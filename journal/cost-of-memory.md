# Memory for pieces, and what it costs

## The problem

A piece waits in memory from its arrival until its entry is in the ledger. The cache for that had 256 MB on any machine. In the brief's round on six nodes of 8 GB, each node used 1 GB, and read 1.64 bytes back for each uploaded, and hashed them again.

## What we built

The cache borrows up to three quarters of what the machine, or its container, has beyond the planned 4 GB (`host/memory.go`). It reads the available memory up to ten times a second, and borrows nothing while that is under a quarter of the whole.
So thirty nodes on one machine need no setting: each sees what the others have taken. A buffer that has not been used for a minute goes back to the machine.

A library could have read the container's limit, but not what is in use, which is what keeps many nodes safe. The function has 40 lines.

| bytes read for each uploaded, in `standard` | before | after |
| --- | --: | --: |
| 16 banks on three nodes, with this change alone; 1.1 of both were fetches of third copies | 2.10 | 1.25 |
| the same, once those had gone too | | 0.31 |
| the brief's round on six machines, with both changes | 1.64 | 0.16; 0.34 with a kill |

The first two rows are single runs on a busy machine. What is left is mostly sums, which a node reads back and checks before it sends them to the standby.

## The wrong guess: that memory is free

In the profile of those six machines, copying had grown from 8% of a node's time to 21%. To copy a header of 200 bytes into each buffer took 5.7% by itself. That was the first touch of fresh pages, for which such a virtual machine must call its host.
On our own machine a GB cost 0.6 core-seconds in one run, and over 3 in others. To read a GB back and hash it costs about 0.5.

So a buffer pays only if it serves several pieces. Two things kept the cache growing all through the round: it kept the pieces of stragglers, which wait for minutes, and it freed spare buffers after 10 s.
With all 300 banks at once, one node reached the cache's limit, and had 3.5 GB. Pieces that it would never add up, such as those of shards that had moved, stayed until the round ended.
Now the cache grows only for an upload that will end within 20 s. A straggler's pieces give way first, and so do those of an upload that has sent nothing for 20 s. Spare buffers stay for a minute. Tests show the three changes, but we have not timed them.

**A short run on a fresh node can still lose by the cache.** With 24 banks at the brief's rate, each of three nodes touched 900 MB once, which was 13% of its time. It did not allocate any of it twice.

## A door that keeps pace

In the same round, some banks stood at one node's door for 53 s, while later ones went in elsewhere. Every upload reaches every node, so the other doors kept the slowest node's work overdue, and its door stayed shut.

| option | |
| --- | --- |
| All doors wait for the one with the oldest bank | It needs calls between the nodes, and one slow or lying node would shut them all |
| Banks move on from a door that stays shut | Each move costs an overloaded cluster a handshake |
| **A door lets in 95% of its part of the uploads that it sees begin, however busy its node is** | It needs no message. The other doors feel the load, and let in fewer |

In a test, a door that is shut for good lets in 85 to 100% as many banks as each of the others, and stops when they do. Before, it let in none. On the six machines, the longest lines had 8 to 14 banks, at the node with the largest share, and the slowest receipts still waited 47 s, since the round brought more than the machines could take.

## What stands in the way

The door does not see the time that a piece spends on its way in, so that slow banks keep nobody out. Where the node's own network is the bottleneck, it therefore lets in too many: an upload that needs 4 s took about 16.
That costs memory, and some pieces move to scratch files. With all banks at once, each also sent 6% more than its update, as it did at c092c165, probably pieces that it took for late.
The machines were 83 to 90% busy, so a better door would gain perhaps a sixth. The next thing to try is to shut it while the processor is short and three quarters of the memory for pieces are in use. Since doors keep pace, that must hold at the least busy node too.

## Overload

`make overload` ran in part, on a machine with a load average of 80 to 350. **It shows neither a gain nor the promised 85%,** so [the known issue](bugs/200-a-burst-starves-the-ledger.md#goodput-at-ten-times-the-load) stays open.

| receipts by the deadline | 1x | 2x | 10x |
| --- | --: | --: | --: |
| slow disks | 31 | 31 | 36 |
| the same at c092c165 | 37 | | |
| narrow links | 2 | 1 | not run |

Starved processors were not run. Narrow links gave 16 to 19 receipts when they were [last measured](account-of-a-byte.md#overload), so we looked for the cause at 1x, with five or six runs side by side:

| build | receipts within 30 s | within 60 s | bytes between sites for each uploaded |
| --- | --- | --- | --- |
| c092c165 | 4, 8 | 25, 26 | 2.4, 2.8 |
| with pending entries, and before the third copy was pushed | 6 | 18 | 2.6 |
| with pushed copies, stand-ins and shares by speed | 5, 5, 5 | 14, 5, 11 | 2.9, 2.6, 3.0 |
| that, with no pushed copy | 1 | 1 | 2.1 |
| with no stand-in | 2 | 4 | 2.6 |
| with neither | 1 | 15 | 2.1 |
| with neither, and checkpoints 8 s apart | 1, 5 | 17, 22 | 1.9, 1.8 |

So every build did badly on that machine, and today's did worse than c092c165 in the first minute. No one change explains it. In every run the nodes often could not serve a bank, and the logs that we read said that they could not reach the ledger.
The likely cause is that copies fill the links' queues of 12 kB, so that the ledger's messages are lost, and a receipt now needs more of those in a row. To pace copies a little below a link's rate is still the thing to try.
