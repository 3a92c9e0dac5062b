# Figures in one site, at 0f121b2

The history has that work in 2e810d7. Waits are 99th percentiles over banks, in the worst round. [docs/performance.md](../docs/performance.md) has the current figures.

## Separate machines

The machines were virtual, with AMD EPYC cores: 2 cores and 8 GB for each node and each load generator, and a 30 ms round trip between the two.
Their traffic went through tunnels that used their own cores, with 60,000-byte packets. Data was on the root disk, where power loss cannot be tested.
Banks encrypt before the clock starts and decrypt after it stops. One node, chosen beforehand, was killed for 60 s about halfway through
round 2, and for 300 banks also through rounds 4 and 6.

In the training workloads the model moves by small steps, so a bank downloads only [the low bits](../docs/protocol.md#low-bits). It downloads everything in the first
round and when the model jumps, so those rounds have their own columns. **Each row is one run**, and [benchmarks/results/older](../benchmarks/results/older/0f121b2) has its report.

| workload | banks | nodes | generators | added wait | target | first round | jump | receipt wait | download | most resident | left out |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `harrowgate`, in `standard` | 300 | 8 | 16 | **5.9 s, a miss** | 5 s | | | **20.9 s, a miss** | 34 MB | 863 MB | 0 |
| `harrowgate-training` | 300 | 3 | 8 | **5.1 s, a miss** | 5 s | 5.7 s | | 1.9 s | 8.8 MB | 603 MB | 0 |
| the same at 1e-3, with 150 ms and 1% loss | 300 | 12 | 10 | 3.0 s | 4 s | 3.0 s | | 4.6 s | 5.04 MB | 266 MB | 0 |
| `network-training` | 10,000 | 24 | 48 | 11.8 s | 20 s | 20.5 s | 19.3 s | 3.0 s | 5.16 MB | 862 MB | 0 |
| the same | 10,000 | 40 | 64 | 7.2 s | 10 s | 11.5 s | 10.8 s | 1.5 s | 5.16 MB | 790 MB | 0 |
| the same, three rounds of four | 10,000 | 100 | 136 | 4.6 s | 6 s | 7.6 s | | 0.9 s | 5.16 MB | 545 MB | 0 |
| `world-training` | 30,000 | 80 | 136 | **44.6 s, a miss** | 15 s | 54.0 s | | 51.7 s | 5.42 MB | 755 MB | **542, 27, 0** |

*Left out* counts the banks that could have finished in time and are not in the round. They were refused and had no receipt, so no sum was wrong.
We shut the 100 nodes down after round 3, because our time on those machines had run out. That report therefore says that the run does not count, and its only complaint is that round 4 could not be opened.

**These machines were slow, and the three misses are on clusters with little to spare.** The hosts were shared. The generators needed 1.2 to 1.6 times as much
processor time to encrypt as in [the runs of 4ebeed9](older-figures.md#the-download-at-4ebeed9), and the nodes 1.3 to 1.5 times as much for the same rounds.
That commit met all three targets, with 3.9, 4.1 and 9.7 s. We believe that the hosts explain the difference, but **we did not time the two commits alternately, so we cannot rule out the code.**

- **Harrowgate in `standard`** had receipt waits of 2.5 to 6.1 s in five rounds, and 20.9 s in the last. The killed node was in the smallest zone, which is the worst case.
  [Seven nodes miss the target](equal-shares.md), and eight meet it only on faster machines. Nine and twelve met it at earlier commits.
- **World** kept up with 4 GB/s until the last bank had started. In two rounds a remainder then came in at about 200 MB/s, which is the rate of one group, until the deadline.
  The added wait counts those 30 s. One of the machines that we looked at had lost a third of its time to its host, so we think that one group was too slow.
  **A group that falls behind cannot pass its banks to another.** The third round had all banks in, and an added wait of 19.9 s.

So size a cluster with room to spare, as [sizing.md](../docs/sizing.md) describes, and try it with your own workload.

## One machine

d39f078 and 69fb31e are two earlier states of the project. An otherwise idle virtual machine with 32 AMD EPYC cores and one disk. The three commits were timed in turn, three runs each, each with its own load generator. All 18 runs passed every check.
Each cell lists the three runs by their worst round, and waits are p99. **The steady workload was cut from three rounds to one**; the stampede is whole.

| `one-machine-steady.toml`, one round | d39f078 | 69fb31e | 0f121b2 |
| --- | --- | --- | --- |
| round time, s | 62.9, 62.1, 62.4 | 61.9, 61.6, 61.4 | 62.1, 61.4, 61.1 |
| added wait, s | 2.35, 1.59, 1.82 | 1.74, 1.41, 1.18 | 1.93, 1.19, 0.86 |
| receipt wait, s | 1.69, 20.3, 1.36 | 0.17, 0.15, 0.14 | 0.12, 0.15, 0.18 |
| close to publish, s | 0.14, 0.13, 0.16 | 0.12, 0.08, 0.09 | 0.10, 0.13, 0.11 |
| nodes' CPU, s | 425, 316, 317 | 122, 127, 125 | 75, 78, 73 |
| fsyncs | 16,000 | 22,600 | 8,100 |
| peak memory of a node, MB | 419, 609, 478 | 252, 252, 252 | 247, 248, 247 |
| a bank's upload and download, MB | 28.3, 26.3 | 14.3, 10.0 | 14.3, 10.0 |

By the medians, the added wait is 1.82, 1.41 and 1.19 s, and the ranges of the last two overlap: 0f121b2's first run was worse than any of 69fb31e's.
The nodes' CPU is 0.60 of 69fb31e's and 0.24 of d39f078's. A single round downloads everything, so low bits play no part.

| `one-machine-stampede.toml`, three rounds | d39f078 | 69fb31e | 0f121b2 |
| --- | --- | --- | --- |
| round time, which here is the added wait, s | 33.7, 29.6, 31.8 | 18.8, 16.5, 18.7 | 17.4, 17.5, 16.5 |
| the mean of the three rounds, s | 26.2, 25.2, 29.1 | 16.2, 15.3, 16.8 | 14.7, 14.7, 14.0 |
| receipt wait, s | 31.5, 28.3, 30.7 | 16.6, 14.6, 16.8 | 15.4, 15.4, 14.4 |
| close to publish, s | 1.69, 0.80, 0.80 | 1.85, 1.69, 1.66 | 1.73, 1.84, 1.78 |
| ingest, MB/s | 254, 284, 261 | 483, 551, 478 | 522, 522, 559 |
| nodes' CPU, s | 611, 593, 602 | 213, 202, 212 | 182, 187, 173 |
| peak memory of a node, MB | 1,102, 1,137, 1,143 | 759, 745, 764 | 737, 724, 755 |
| a bank's upload and download, MB | 200, 68 | 203, 34 | 202, 34 |

By the medians, the worst round takes 31.8, 18.7 and 17.4 s; the ranges of the last two overlap. The nodes' CPU is 0.86 of 69fb31e's and 0.30 of d39f078's.
Close to publish is level with 69fb31e, and about twice d39f078's.
