# The targets on separate machines

## The questions

On one machine the nodes share their cores and one disk with each other and with the banks, so Harrowgate runs there only at a fortieth of its size.
These questions need each node to have two cores, a disk and a link of its own. Each gets the smallest cluster that its target names.

| question | machines |
| --- | --- |
| With 300 banks of 200 MB, what does a silent site cost at the peak, at the close and in the download? Are busy nodes slow to give it up? | 12 nodes in three sites, and 8 generators of 4 cores, which hold the 60 GB of ciphertexts |
| Do six nodes carry Harrowgate through a kill, and what do they spend their time on? | six of the same |
| Do 15 nodes carry 10,000 banks, and where does the added wait go? | 15 nodes, and enough generators that the download does not measure them |
| With a disk each, how long does the close of a billion parameters take? | 12 nodes, and generators that hold 64 GB |
| Which of the banks' calls are wasted once such nodes are saturated? Starved processes on one machine did not show it | 6 nodes with the same load each, and 3 generators |
| Does a limit on the bytes in flight shorten the [download rush](download-rush.md)? Three generators were too few to tell | 6 nodes, and 12 generators |
| What do ordinary packets of 1,500 bytes cost? | as for the first |
| Harrowgate on six nodes became worse between two runs. Was that the code, or the machines? | 6 nodes and 12 generators, with the two commits in turn |

## The machines

They were virtual and shared. Their tunnels ran on the nodes' own two cores. Under Network's load the tunnels took 0.7 of a core, the host took 0.25, and the node got 0.55.
Plain TCP between the sites, with 60,000-byte packets, carried 190 to 330 MB/s each way on each node. Network needs 154 MB/s into each of 15 nodes, and 231 with a site lost.
Faults came from outside, within half a second of their announcement, except that kills came up to 11 s late. Each line below is one run, and figures are p99 seconds.

## Three sites

| build | added wait: no fault; a site silent at the peak; at the close; in the download | receipt wait |
| --- | --- | --- |
| 51b61273, on other machines | 5.9; 5.8; 25.9; not run | 4.1; 12.7; 11.0 |
| 407626e7 | 5.1; 4.9; 7.5; 5.1 | 4.0; 6.9; 2.3; 3.2 |
| 4bc4ae75, with the download's changes and a least limit of 600 MB/s | 6.0; 5.1; 6.0; 4.3 | 2.6; 10.7; 2.0; 10.6 |

Nobody was left out. Both runs fail their limit of 5 s in the first round. In the earlier one the leader's site was cut off just before the close, so the run then named the new leader's site, and complained that it saw no effect there.

- **Healthy receipts** were set by the slow banks. They lost 1.2 to 2 s at the opening, and 1.8 s because their links stood idle during acks. With both fixed, one of them waited 1.5 s.
- **Receipts with a fault got worse**, and the cause is not known. The worst spent 9 to 10 s between the last byte and the receipt. In the last round that was just as a site returned,
  and one of its nodes was marked up while it could not yet reach the ledger. In the second we suspect the new wait for the fold (`ingest/backlog.go`), since a replica that takes over a shard has a long backlog.
- **The healthy 6.0 s** is the tail of the download. The median was 3.0 s.

With 1,500-byte packets, plain TCP brought 62 to 89 MB/s into each node, and the round needs about 83. One healthy round at a5a6356a published after 187 s, with 241 banks of 290.
Its added wait was 56 s. That is about 45 MB/s into each node, or three fifths of what the machines could carry with nothing else to do.

## Harrowgate on six nodes

Two rounds at 407626e7 gave an added wait of 4.4 s, and 5.8 s with the busiest node killed. Receipts waited 3.0 and 9.8 s. The nodes used 5.8 core-seconds a GB, and at most 977 MB.

The whole workload, at a5a6356a, drew machines without AVX-512. Its six rounds gave 5.3, 6.5, 5.2, 7.3, 5.6 and 8.04 s, and the three with a kill left out 2, 7 and 20 banks. Receipts waited 23 to 48 s.
The nodes used 7.8 core-seconds a GB, and at most 1,049 MB. The run counts as passed only because that workload has no limits.

One healthy round of each commit then ran on the same machines, which had AVX-512. That points to the machines and not the code, but it is one pair, and not at saturation.

| | added wait | receipt wait | nodes' core-seconds |
| --- | ---: | ---: | ---: |
| 407626e7 | 4.4 | 4.5 | 383 |
| 25e3d34f | 4.5 | 3.2 | 351 |

## 10,000 banks on 15 nodes

9,670 banks could have finished. On six nodes the load for each node was the same, with 1,934 such banks.

| build | nodes | banks in | close to publish, s | what had changed |
| --- | ---: | ---: | ---: | --- |
| c8cc0398 | 15 | 8,033, after 203 s | 2.3 | late checkpoints turned on third copies, which made them later. The run was ended in its second round |
| a8f924e9 | 6 | 1,633 | 1.1 | |
| 7b613bd0 | 6 | 1,824 | 5.0 | no third copies in a busy round; bug 291 |
| 4bc4ae75, twice, on other machines | 6 | 1,816; 1,611 | 10.9; 6.1 | |
| a5a6356a, two rounds | 15 | 9,076; 8,804 | 3.5; 4.1 | standbys spare a replica that lags |

The last run's added waits were 31.2 and 19.6 s, within their targets, but it left out 594 and 866 banks. The nodes used 10.3 core-seconds a GB, and were 6 to 28% idle.
Each group of three moves at the speed of its slowest machine. The voters are among the slowest, since they take a full share of the pieces too.

## A billion parameters

At c8cc0398 the added waits were 30.8 s, and 22.5 s with a kill. The close took 1.6 s.
All the rest was late uploads: three copies cost 14 core-seconds a GB, two machines were saturated, and one bank stood 30 s at the door. A bank whose upload fills its link for 41 s cannot make that up.

At a5a6356a the two rounds published 35 and 18 s after the ideal close, so nothing was gained. One machine lost a third of its time to its host, while the others were 18 to 38% idle.
That run has no report and does not count, because its first generator was killed in the last check. It had 28 GB, and we believe that it ran out of memory.

## What to try next

Every miss here is set by the slowest of several unequal machines. Shards are dealt equally, and only a node that is far slower is relieved.
Dealing them by measured speed, and giving voters fewer, would use the others' idle fifth. It was not built.
