# Why seven nodes did the work of five

## The problem

Harrowgate in `standard` met its target of 5 s for both waits on 8 nodes, and missed it by far on 7: banks waited 15 to 21 s for their
receipts. We had seen that the fullest machines' processors were full, and had profiled a node without finding anything large.
**The wrong guess was that seven nodes are simply too few.** We had not asked why some machines were fuller than others.

Counting the placement answered that. In three zones, seven nodes make the ring *a b c a b c a*, so two nodes of one zone meet where it closes.
Both then have the same neighbour. That node took 1.5 times the mean number of pieces, and another took half. The same happened with 4, 10 or 13 nodes.
It was worse after a failure. A zone of two has one spare, which inherited all the pieces of the lost node.

| the most that one of 7 nodes takes, as a part of the mean of 7 | no failure | without the second node |
| --- | ---: | ---: |
| before | 1.5 | 2.5 |
| the last two nodes of the ring change places (e3043a7) | 1.0 | 2.0 |
| and a standby takes over a lost node's pieces, if it has less to do than the spare (0725156) | 1.0 | 1.43 |

With the worst choice of the lost node, the last figure is 1.57. An equal division among the six would give 1.17.

## What it gave

The three builds ran in turn, twice, on the same 7 virtual machines of 2 cores with 16 generators. Each run had two rounds, and the second node was killed in round 2.
Other work kept the hosts busy: a generator needed twice its usual time to encrypt. So compare these rows only with each other. Waits are p99, in seconds.

| | receipt wait | with the kill | banks left out with the kill | added wait, worse round | most resident |
| --- | --- | --- | --- | --- | --- |
| before | 9.5, 24.2 | 40.9, 44.4 | **22, 33** | 8.2, 7.2 | 1,009, 1,089 MB |
| the ring | 9.8, 8.8 | 19.0, 33.6 | 0, 0 | 6.5, 6.2 | 915, 986 MB |
| **the ring and the standby** | 10.1, 6.9 | 14.1, 12.1 | 0, 0 | 6.3, 6.2 | 907, 932 MB |

We kept both. The earlier runs had killed a node of the large zone, and so had never shown that the old placement left banks out.
The fullest node's share of a round, 25 GB, was also about all the free space on those disks.

## What still stands in the way

**Seven nodes still miss the target.** Their processors were now equally busy, at 60 to 75%, and the slowest banks spent their wait at [the gate](overload.md).
So we tried the gate too, with a switch in one build that was not committed. Each run is one round with a kill, in turn, on another 7 machines whose hosts got slower as it went on.

| the gate shuts when, at two nodes | receipt wait | nodes' CPU |
| --- | --- | --- |
| any piece is waiting, as now | 16.5, 28.8 | 399, 524 s |
| a piece has waited 250 ms | 15.9, 23.9 | 384, 488 s |
| a piece has waited 750 ms | 12.0, 23.6 | 438, 516 s |
| never | 9.9, 12.1 | 412, 494 s |

So the gate costs something at a steady load near the limit, but even with no gate the target is missed. After the kill, the fullest of the six has 1.43 times the work that kept it 70% busy.
Without a gate, [overload](overload.md) halves the rate, so we left it as it is.

Two things might help, and neither was built: changing roles in the shards that lost no replica, which would bring 1.43 near to 1.17, and one line for the whole cluster in place of one at each node.
