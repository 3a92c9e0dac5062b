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
Now it grows only for an upload that will end within 20 s, a straggler's pieces give way first, and spare buffers stay for a minute. We have not measured those two changes by themselves.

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
That costs memory, and some pieces that move to scratch files, but the machines were 83 to 90% busy, so a better door would gain a tenth at most.
