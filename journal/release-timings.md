# The release's timings on one machine

**Problem.** The manual's figures came from a dozen commits, and those of the races were older than c092c165. So everything was timed again for release 0.1.0.
[The manual](../docs/performance.md#one-machine) has the medians, and this entry has every run.

Each sitting had a fresh virtual machine with no other work: 32 AMD EPYC cores without AVX-512, 128 GB and one disk. Its host had other tenants. Every benchmark checks its own results.

## Against c092c165

That commit and 3d318072 took turns, three times each. Within a turn the workloads ran one after another. Every run that ended passed all its checks, and left no bank out.
The host withheld 2,294, 28 and 147 core-seconds in the turns of c092c165, and 323, 7 and 11 in the others. So the first figure of a cell is doubtful, and the ratios are of medians.

The three `node-` workloads went through `benchmarks/node_cost.py`. It now waits 8 s before the first round, since a new cluster [times its processors](shares-by-speed.md#the-first-round) once, and c092c165 does not.
For the same reason `one-machine` had two rounds, with the kill in the first. `brief-rate` had two, with the kill in the second, and `quick-rounds` had 20, with no fault.

| | c092c165 | 3d318072 | ratio | aim |
| --- | --- | --- | --: | --: |
| `node-standard`, core-s/GB | 11.93, 7.89, 8.19 | 4.61, 4.80, 4.84 | **0.59** | 0.5 |
| GB read for a GB | 1.49, 1.40, 1.28 | 0.17, 0.17, 0.18 | | 0.3 |
| GB written for a GB | 3.27, 3.26, 3.19 | 2.23, 2.25, 2.28 | | |
| what the banks sent, in updates | 1.00 | 1.79, 1.78, 1.80 | | |
| `node-compact`, core-s/GB | 12.71, 7.51, 8.25 | 6.44, 6.07, 6.15 | **0.75** | 0.5 |
| what the banks sent | 1.00 | 1.85, 1.85, 1.71 | | |
| `node-banks`, ms for a bank | 17.1, 13.4, 14.4 | 8.1, 7.4, 7.4 | 0.51 | 0.6 |
| `one-machine`, the healthy round: core-s | 155.7, 98.4, 111.8 | 123.7, 80.1, 90.4 | **0.81** | 0.55 |
| its added wait, s | 3.67, 0.69, 0.77 | 1.58, 0.65, 0.67 | | |
| the round with the kill: core-s | 221.6, 122.7, 131.2 | 89.1, 85.7, 88.8 | | |
| its added wait | 25.65, 17.40, 18.35 | 0.79, 0.78, 0.94 | | 2 |
| its receipt wait | 28.48, 19.70, 15.41 | 4.35, 2.38, 1.54 | | 5 |
| `quick-rounds`, the median added wait | 1.13, 0.82, 0.85 | 0.34, 0.28, 0.29 | | 0.4 |
| its first round | 1.70, 1.25, 1.42 | 0.80, 0.74, 0.74 | | |

The three misses are [those that were known](sending-twice.md#against-c092c165-on-one-machine), where the profiles are. `node-compact` had 0.64 there, on a slower host and with the workloads side by side.

| `brief-rate` | d39f078, once | c092c165 | 3d318072 | aim |
| --- | --- | --- | --- | --: |
| added wait, s | 24.69 | 15.04, 8.26 | **4.87, 1.94, 4.43** | 1.5 |
| the same with the kill | 14.32 | 14.26, 6.06 | **3.54, 2.47, 7.03** | 2 |
| its receipt wait | 21.49 | 15.82, 15.64 | 8.87, 5.15, 11.32 | |
| the nodes' core-s, without the kill | 277 | 127, 93 | 83, 79, 110 | |

The third turn had no time for this workload or the faults below, so the third figures of 3d318072 are from a later sitting, and c092c165 has two. d39f078 ran in the turn that the host disturbed most, so it compares only with the first figure of c092c165.
**Both waits miss, where [earlier runs](slow-is-quiet.md#the-measurements) had met them.** This workload writes over 1 GB/s, and we suspect the one disk. But the third run had a fresh disk, and its host withheld 51 core-seconds. We did not trace it, and did not run that earlier commit here, so a regression is not ruled out.

To see whether the last fixes had caused that, ed4ec82b and 2a70aeaf then played only this workload, in turn, on a fresh machine. Each run had one round and no fault.
The added waits were 1.04, 0.62 and 0.95 s before those fixes, and 0.67, 0.74 and 1.14 s with them. So they had not.

`benchmarks/faults.py` ran these cases of `quick-rounds` on 3d318072 alone, four at a time. A fault strikes at the peak unless its row says otherwise. The figures are added waits in seconds.

| fault | the struck round | the next | aim |
| --- | --- | --- | --: |
| a replica is killed | 1.06, 0.55, 0.56 | 0.49, 0.44, 0.42 | 1.5 |
| the leader is killed | 0.57, 0.48, 0.43 | 0.51, 0.41, 0.40 | 1.5 |
| the same at the close | 0.54, 0.30, 0.34 | 0.45, 0.50, 0.53 | 1.5 |
| a replica is paused | **2.51**, **2.49**, **2.51** | 0.83, 0.83, 0.49 | 2 |
| the same at the close | 0.34, 0.56, 0.60 | 0.65, 0.67, 0.47 | 2 |
| the leader is paused | **2.40**, **2.42**, **2.36** | 1.08, 0.63, 0.62 | 2 |
| the same in the download | 0.37, 0.79, 0.72 | 0.59, **2.14**, **2.15** | 2 |
| a site is silent | 2.38, 2.45, 2.39 | 0.55, 0.47, 0.48 | 3 |
| the leader's site is | 2.43, 2.36, 2.34 | 0.54, 0.46, 0.48 | 3 |
| the same from the close | 0.32, 0.93, 0.75 | 0.63, 0.48, 0.47 | 3 |
| a replica's link is slow | 1.63, 1.47, 1.33 | 0.64, 0.48, 0.97 | 3 |
| the leader's is | 1.82, 1.85, 1.39 | 0.58, 0.58, 0.60 | 3 |
| a site's are | 1.61, 1.73, 1.82 | 0.88, 0.79, 1.10 | 3 |
| the leader's site's are | 2.19, 1.37, 1.85 | 1.92, 0.64, 0.65 | 3 |
| a replica's disk is slow | 1.69, 1.71, 0.54 | 1.96, 1.89, 1.80 | 3 |
| a replica is starved | 1.11, 0.99, 1.91 | 1.59, 1.29, 0.53 | 3 |

A pause still waits for [the 2 s of a witness](slow-is-quiet.md#the-2-s-of-a-witness). A round with a kill took 0.78 to **1.39** times a healthy one's processor time, where the aim is 1.2.

**Unequal nodes.** One round of `unequal-nodes.toml` with 32 banks ran beside one with equal nodes, on 16 cores each and with the files in memory. Unequal nodes took 45.1, 45.1 and 36.0 s, and equal ones 44.8, 42.9 and 30.1.
So the ratios are 0.99, 0.95 and **0.84**. We first tried 60 banks, beside c092c165's round with the kill, which that may have slowed. Our limit of 110 s stopped five of those six runs, and the sixth, with equal nodes, took 93 s.

## The plan

Every row of the table in `docs/sizing.md` is what `sealedsum plan` prints. It counts 6 core-seconds for an uploaded GB, 1 for a downloaded one and 10 ms for a bank.
For the three `node-` workloads that makes 6.1 and 7.5 core-seconds a GB, and about 10 ms a bank, against the 4.8, 6.2 and 7.4 above. It counts 2.4 bytes on the disks for each uploaded, which `node-standard` matches.
The plan does not fit `one-machine`, whose six nodes each had all 32 cores and took about three times its estimate. Its factor of four covers that.

## Against FLARE and Flower

These are commit ed4ec82b. Each of three turns ran `benchmarks/flare/compare.py --runs 1`, and then `benchmarks/flower/compare.py --runs 1` on 14 cores. The medians in brackets are [those of cb4751b6](small-races.md), from another such machine.

| forty banks at once | seconds | servers' core-s | banks' core-s | their encryption | servers' MB |
| --- | --- | --- | --- | --- | --- |
| FLARE with TenSEAL | 58.01, 48.53, 54.95 (57.2) | 68.7, 58.8, 68.2 | 87.1, 83.2, 87.8 | 514, 252, 273 | 4,576, 4,415, 4,230 |
| `compact` | 1.25, 1.30, 1.57 (1.69) | 7.2, 6.9, 7.3 | 10.5, 10.4, 10.9 | 6.0, 6.0, 6.4 | 1,081, 933, 917 |
| `standard` | 10.11, 10.20, 13.49 (10.8) | 62.9, 61.3, 63.4 | 40.3, 38.0, 41.2 | 47.7, 48.2, 49.9 | 3,932, 3,461, 2,879 |

| ten banks, whole rounds | seconds | servers' core-s | banks' core-s |
| --- | --- | --- | --- |
| Flower, no encryption | 1.65, 1.67, 1.62 (1.92) | 1.72, 1.74, 1.66 | 2.41, 2.44, 2.34 |
| SealedSum | 0.90, 0.95, 1.10 (1.24) | 2.90, 2.96, 3.14 | 6.05, 6.17, 6.51 |
| with least weights | 0.84, 0.81, 0.89 (1.02) | 2.34, 2.25, 2.29 | 6.02, 5.56, 5.93 |
| with fresh values | 0.96, 0.99, 1.13 (1.31) | 3.03, 3.12, 3.12 | 6.60, 6.60, 6.64 |

Both leads have grown, but half of Flower's time is still missed. The nodes' memory in `standard` rose from 2.2 GB to 3.5, because [they now borrow what the machine can spare](cost-of-memory.md).

### A billion parameters

`benchmarks/flare/large.py --parameters 1e9` ran in the order of the rows, as in [the first race](large-race.md). No error was above 5.5e-4.

| system | each round, s | servers' peak memory, GB |
| --- | --- | --- |
| `flare-quick` | 20.6, 17.6, 16.6 | 21.4 |
| SealedSum, differences | 40.0, 42.1, 50.8 | 14.3 |
| `flare-lean` | 18.6, 20.5, 22.1 | 15.2 |
| SealedSum, differences | 23.4, 49.9, 48.6 | 14.2 |
| the same on commit 8ee7544f, with nodes that see 4 GB | 57.6, 44.3 | 2.6 |

**The race is still lost on time, and the earlier 35.5 s flattered us.** That was a first round, which gets the disk's short burst. Later rounds take 42 to 51 s, and the one disk is the likely limit, as that entry works out.

**The nodes' memory has gone from 1.5 GB to 14 GB,** since each now keeps pieces and sums in what the machine can spare. In the last row, a private mount namespace showed the benchmark a `/proc/meminfo` of 4 GB, so the nodes borrowed nothing.
That row had ten cores, beside other benchmarks, so only its memory counts. The aim of a quarter of FLARE's memory therefore holds for nodes of 4 GB, and not for nodes that have 128.

## Trees

These are from `benchmarks/trees/speed.py` and `flare.py`. All the banks of a run had the same model.

| job | commit | seconds | before |
| --- | --- | --- | --- |
| 100 trees at ten banks | ed4ec82b | 16.5, 16.3, 16.9 | 17.0 |
| the same on six cores, three runs side by side | 8ee7544f | 35.6, 35.9, 35.7 | 26.0, on four cores |
| FLARE's unencrypted XGBoost, in the same way | | 112.4, 112.8, 111.6 | 104.1 |
| 20 trees with ten key holders | 8ee7544f | 19.3 | 16.1 |
| 500 trees at 30 banks in three sites, with both faults | 8ee7544f | 245.9 | 238 |

On six cores the trainer took 0.32 of FLARE's time, and the aim is half. Their areas were 0.244 and 0.234. We did not trace why six cores were slower than the earlier four.
The sitting on 8ee7544f was not clean. Its host withheld 72, 85 and 234 core-seconds in our three rows. FLARE ran beside two benchmarks of a billion parameters, on cores of its own.
One of those was stopped at its time limit and left three nodes running, which may have slowed the second and fourth rows, and the features below.

## Each feature

These are single runs on 8ee7544f, on the disk, at sizes that had not been used before. The bank had two cores. [The earlier entry](features-timed.md) has the method.

| seconds to submit; to fetch | parameters | Go | the command | Python |
| --- | --: | --- | --- | --- |
| whole weights | 70,000 | 0.05; 0.02 | 0.07; 0.04 | 0.19; 0.03 |
| differences | 70,000 | 0.09; 0.02 | 0.10; 0.06 | 0.16; 0.03 |
| four key holders | 70,000 | 0.10; 0.02 | 0.12; 0.05 | 0.17; 0.03 |
| whole weights | 41 million | 1.08; 0.43 | 1.02; 0.64 | 0.93; 0.75 |
| differences | 41 million | 1.82; 0.67 | 1.99; 0.96 | 1.90; 1.01 |
| four key holders | 41 million | 1.01; 0.46 | 1.08; 0.77 | 1.32; 0.67 |

| seconds | small | large |
| --- | --- | --- |
| moments; histogram; quantiles; scores, of 1,100 and of 900,000 rows of 37 | 0.31; 0.11; 0.59; 0.10 | 1.24; 0.82; 1.43; 0.15 |
| a backup of three rounds of those two models; the same again | 0.14; 0.08 | 3.26; 2.80 |
| its restore; the nodes' start after it | 0.08; 1.87 | 5.93; 5.91 |

No interface is more than 0.35 s behind Go in a call. The widest gaps are the two that the earlier entry explains, and nothing was changed.

At a billion parameters the command peaked at 285 MB to submit, and 212 MB to fetch. The run through PyTorch was the one that met its time limit, and Go's was not run, so [the older figures](large-race.md#each-interface) are all that we have for those.

| on ed4ec82b | runs |
| --- | --- |
| core-seconds for 100 million differences, by `benchmarks/kinds.py`: the first `submit` | 4.16, 4.40, 4.09 |
| later ones | 2.40, 2.32, 2.72, 2.75, 2.19, 2.16 |
| the first `fetch` | 2.10, 2.40, 2.15 |
| later ones | 2.28, 2.18, 2.29, 2.25, 2.14, 2.13 |
| seconds for a round of 30 banks in Go, by `benchmarks/python_banks/run.py` | 0.171, 0.158, 0.160 |
| in Python, alternating with those | 0.161, 0.146, 0.161 |

Differences cost what they did, so they still miss the aim of 2.0 core-seconds, for [the same reasons](common-base.md#closer-to-the-roofline).
