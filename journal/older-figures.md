# Figures from before 0.1.0

[docs/performance.md](../docs/performance.md) has the release's figures. These are from earlier commits, and for most workloads they are the only ones.

The number that matters most is the round time of the slowest 1% of banks, in the worst round. Most of it is the deadline, so
we also give the part that is ours, the *added wait*. [workloads.md](../docs/workloads.md) defines the terms and the checks.
All waits below are 99th percentiles over banks, in the worst round. TLS, fsync and all checks were on, and no run broke a check.

**The separate machines** were virtual, with AMD EPYC cores: 2 cores and 8 GB for a node, 2 or 4 cores for a load generator,
and a 30 ms round trip between the two. Their traffic went through tunnels that used their own cores, with 60,000-byte
packets, and several runs shared the hosts at the same time. Data was on the root disk, where power loss cannot be tested.
Banks encrypt before the clock starts and decrypt after it stops. Faults came from outside. In the rounds with a kill, the busiest node was killed for 60 s,
a few seconds after half the bytes had arrived.

**Each row is one run.** The rows in bold are the ones to quote, and [benchmarks/results/older](../benchmarks/results/older) has the last report of each kind.
The rows marked *first version* are older runs, which were not timed alternately with the new ones; `git show 6ec6afc:docs/performance.md` has their details.
**Read the number of generators too.** One of them receives at most about 300 MB/s, so with few generators the added wait measures them as well as the nodes.

## The download, at 4ebeed9

These are all from 4ebeed9, one run each, with a kill in round 2, and for Harrowgate also in rounds 4 and 6. The node to be killed was chosen beforehand, so it need not have been the busiest.
The sections after this one are from earlier commits and other machines.

In the training workloads the model moves by small steps, so a bank downloads only [the low bits](../docs/protocol.md#low-bits). It downloads everything in the first round, and when the model jumps.
In every round, all banks that could finish were in.

| workload | banks | nodes | generators | added wait | target | first round | jump | receipt wait | download | most resident |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `network-training` | 10,000 | 100 | 136 | **3.2 s** | 6 s | 5.2 s | 4.2 s | 0.8 s | 5.25 MB | 542 MB |
| `network-training` | 10,000 | 40 | 64 | **7.4 s** | 10 s | 11.5 s | 12.0 s | 1.1 s | 5.27 MB, a miss | 745 MB |
| `network-training` | 10,000 | 24 | 48 | **11.1 s** | 20 s | 18.3 s | 17.8 s | 4.1 s | 5.27 MB | 927 MB |
| `world-training` | 30,000 | 80 | 136 | **9.7 s** | 15 s | 15.2 s | | 1.2 s | 5.56 MB | 769 MB |
| `harrowgate-training` | 300 | 3 | 8 | **4.1 s** | 5 s | 4.3 s | | 1.8 s | 8.84 MB | 598 MB |
| the same at 1e-3, with 150 ms and 1% loss | 300 | 12 | 10 | **3.0 s** | 4 s | 3.4 s | | 4.7 s | 5.05 MB | 267 MB |
| `harrowgate`, `standard` | 300 | 9 | 16 | 3.9 s | 5 s | | | 3.4 s | 34 MB | 857 MB |
| the same | 300 | 8 | 16 | **3.9 s** | 5 s | | | 3.8 s | 34 MB | 872 MB |
| the same | 300 | 7 | 16 | 5.3 s, a miss | 5 s | | | 14.8 s, a miss | 34 MB | 988 MB |
| the same, on busier hosts | 300 | 7 | 16 | 6.6 s, a miss | 5 s | | | 20.6 s, a miss | 34 MB | 986 MB |

The target for the download was 5.2 MB. The low bits are 5.01 MB, and the rest is mostly the manifest with its list of banks.
**Harrowgate in `standard` needs 8 nodes.** With 7, the fullest machines used 90 to 99% of their processors during the uploads, much of that for their network's tunnel.

**Do not credit the whole difference from the older sections to the code**, because these machines were faster and there were more generators. So we also ran 69fb31e on the same machines, for two rounds with fresh values:

| | nodes | added wait at 69fb31e, by round | receipt wait | at 4ebeed9, for a whole download |
| --- | ---: | --- | ---: | --- |
| 10,000 banks | 40 | 16.4 and 10.1 s | 1.5 s | 11.5 and 12.0 s |
| 300 banks, `compact` | 3 | 5.6 and 8.5 s | 2.2 s | 4.3 s |
| 300 banks, far away | 12 | 3.3 and 4.1 s | 4.9 s | 3.4 s |
| 300 banks, `standard`, on the busier hosts | 7 | 6.8 and 7.7 s | 15.0 s | 5.2 and 6.4 s |

The first row settles little, since the hosts were shared and its best round is the old commit's. [download-rush.toml](../workloads/download-rush.toml) has the same 10,000 downloads in short rounds,
so we timed that alternately on those 40 nodes. Each cell has two runs. One more run of the old commit did not finish in its time slot.

| added wait | first round | a small step | a jump |
| --- | --- | --- | --- |
| 69fb31e, which always downloads 10 MB | 13.7, 11.4 s | 11.4, 11.7 s | 11.2, 10.6 s |
| 4ebeed9 | 10.4, 10.7 s | 6.1, 6.0 s | 9.6, 8.8 s |

### Older workloads, timed alternately

Each workload ran on one machine with 69fb31e and a new commit in turn: 4ebeed9 on 8 cores, and f193b69 on 32. Most were cut to one or two rounds. All runs passed their checks.

| workload | cores | added wait, old | new | nodes' CPU, old | new |
| --- | ---: | --- | --- | --- | --- |
| `one-machine-steady` | 32 | 2.6, 2.5, 3.9 s | 1.2, 2.6, 1.3 s | 193, 130, 213 s | 108, 135, 102 s |
| the same | 8 | 3.7, 3.4, 3.7 s | 2.0, 2.1, 2.2 s | 91, 88, 96 s | 53, 57, 58 s |
| `one-machine-stampede` | 32 | 15.1, 20.6, 32.2 s | **23.3, 23.7, 16.8 s** | 176, 152, 254 s | 178, 192, 130 s |
| the same with 20 banks | 8 | 6.1, 4.2, 4.5 s | 4.4, 4.1, 4.4 s | 58, 44, 44 s | 41, 42, 43 s |
| a fifth of `one-machine-network` | 32 | 1.2, 2.7, 1.6 s | 1.1, 2.6, 1.1 s | 190, 216, 201 s | 135, 197, 133 s |
| `flood` | 8 | 6.0, 4.6, 4.9 s | 4.4, 3.2, 3.5 s | 173, 178, 186 s | 139, 137, 144 s |
| `busy-round` | 8 | 2.1, 2.7, 2.4 s | 1.3, 2.0, 1.6 s | 216, 219, 225 s | 157, 165, 181 s |
| `holders`, two rounds of 60 s | 8 | 4.9, 6.8, 4.6 s | 4.0, 3.1, 2.8 s | 242, 258, 260 s | 192, 185, 177 s |
| `cost-of-a-bank` | 8 | 0.9, 1.4 s | **1.9, 1.8, 0.9 s** | 68, 72 s | 54, 73, 65 s |

The two cells in bold have a worse median, with ranges that overlap, and we have not found a cause. The machine with 32 cores shared its host, and one old run of `cost-of-a-bank` failed to start.
The third round of `holders` is left out, because the shorter rounds made its two faults overlap. Peak memory rose by up to 7%.

`slow-machines.toml` on one machine takes its generator to about 13,000 open files, since each connection through a fault's relay needs three. With a lower limit banks wait for sockets, and the report says so.

### The two worse medians, timed again

**Neither slowdown showed again; both workloads are level with 69fb31e.** All these runs were timed alternately on an idle machine, and passed.

| | 69fb31e | new | new commit |
| --- | --- | --- | --- |
| `cost-of-a-bank` on 8 cores: added wait, s | 1.32, 1.27, 1.31 | 1.32, 1.29, 1.40 | f448ace |
| the same: nodes' CPU, s | 82, 77, 81 | 65, 68, 64 | |
| stampede: worst of three rounds, s | 17.9, 16.1, 17.2 | 15.6, 16.2, 16.3 | f448ace |
| the same: mean of three rounds, s | 14.2, 11.3, 13.5 | **15.0, 14.1, 14.9** | |
| stampede cut to two rounds: worst round, s | 13.8, 15.7, 15.4, 16.2, 16.4, 15.6 | 15.2, 14.9, 16.7, 15.9, 16.1, 16.3 | 7920b06 |
| the same: GB written to the disk, in three of those runs | 35.6, 35.5, 35.2 | 34.8, 35.3, 35.5 | |

The stampede's time is the disk's. Both commits write the same bytes, and with either a round takes 7 to 11 s if it gets the disk's burst and 12 to 19 s if it does not.
Which rounds get it changes from one set of runs to the next: the new code's mean was worse in the set in bold, and better in the final one.

## Harrowgate

There are 300 banks, and in every round the 290 that could finish were in. The target is 5 s for both waits, kills included.

| profile | nodes | commit | generators | rounds | added wait | receipt wait | most resident |
| --- | ---: | --- | ---: | ---: | ---: | ---: | ---: |
| standard | 20 | first version | 14 | 6 | 3.0 s | 4.5 s | |
| standard | 12 | first version | 15 | 6 | 3.0 s | 9.8 s | |
| **standard** | **12** | 6f04511 | 16 | 6 | **3.8 s** | **2.5 s** | 716 MB |
| standard | 12 | a36812a | 12 | 2 | 4.2 s | 1.1 s | 783 MB |
| standard | 10 | 07e09f4 | 14 | 2 | 4.0 s | 2.6 s | 762 MB |
| standard | 9 | d7b6e2d | 6 | 2 | 8.1 s | 3.5 s | 775 MB |
| compact | 4 | first version | 7 | 6 | 6.3 s | 2.8 s | |
| **compact** | **4** | 6f04511 | 8 | 6 | **3.8 s** | **4.1 s** | 443 MB |
| compact | 4 | d7b6e2d | 8 | 2 | 3.6 s | 2.8 s | 409 MB |
| compact | 4 | d7b6e2d | 3 | 2 | 5.7 s | | |
| compact | 4 | 56ee409, with larger pieces | | 2 | 4.0 s | 9.5 s | |
| compact | 3 | 07e09f4 | 8 | 2 | 6.4 s | 3.7 s | 519 MB |

At those commits, the fewest nodes that met the target were 4 for compact and 10 for standard. Ten ran only two rounds, and nine had too few generators to tell.
Publication came at most 0.6 s after the close.

The left plot is the run at 4ebeed9, on 8 nodes.

![Added wait and receipt wait by round](../docs/images/harrowgate.png)

With 100 million parameters (`large-model.toml`) on 40 nodes and 30 generators, the added wait was 6.1 s and the receipt wait 0.6 s, at 6f04511. The target is 10 s.

## Bad days

| what happened | nodes | commit | generators | added wait | target | receipt wait |
| --- | ---: | --- | ---: | ---: | ---: | ---: |
| the leader paused at the close | 30 | 07e09f4 | 20 | **3.7 s, a miss** | 3 s | 1.0 s |
| the leader killed at the close | 30 | 07e09f4 | 20 | **3.2 s, a miss** | 3 s | 1.1 s |
| a replica wiped at the close | 30 | 07e09f4 | 20 | **2.6 s** | 3 s | 0.9 s |
| the leader paused at publication | 30 | 07e09f4 | 20 | **3.1 s, a miss** | 3 s | 0.8 s |
| the worst of three such faults, earlier | 30 | d7b6e2d | 10 | 6.0 s | 3 s | 1.1 s |
| slow links and disks (`slow-machines.toml`), with real caps | 12 | 6f04511 | 7 | **5.0 s** | 10 s | 8.5 s |
| the same, without the last round's fault | 12 | d7b6e2d | 3 | 4.9 s | 10 s | 12.2 s |
| 300 compact banks, a 150 ms round trip and 1% loss | 12 | d7b6e2d | 10 | **5.9 s, a miss** | 4 s | 2.3 s |
| the same | 12 | an earlier one | 3 | 7.8 s | 4 s | |

On the slow machines all 300 banks were in every round. After a fault at the close, publication takes at most 0.9 s, and the rest is the download of 34 MB for each bank.
Far away, the last bank waits about 1.4 s for its receipt, and then TCP needs 3 to 5 s for 10 MB under loss ([journal](round-trips.md)).

### Overload

`overload.toml` offers six nodes 60 GB in 60 s, about twice what they can take. Five banks need 40 s on their links, and none declares that.
At 07e09f4 the nodes gave receipts for 553 and 579 MB/s in two rounds. With 240 of the banks absent, the same machines took 488 MB/s, in a run so short that its start weighs more.
No straggler was left out, and the ledger held no election. [The journal](overload.md) has the designs that were tried.

## Thousands of banks

In every round, all banks that could finish were in.

| workload | banks | nodes | commit | generators | added wait | target | receipt wait | node CPU a bank | most resident |
| --- | ---: | ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `network` | 10,000 | 99 | first version | 40 | 16.7 s | | 10.6 s | 0.73 s | 434 MB |
| **`network`** | 10,000 | 100 | 71ee04a | 88 | **11.1 s, a miss** | 8 s | 0.7 s | 0.27 s | 665 MB |
| **`network`** | 10,000 | 40 | 07e09f4 | 40 | **19.6 s** | 20 s | 1.2 s | 0.20 s | 802 MB |
| `network` | 10,000 | 40 | c6d85ce | 20 | 20.6 s | 20 s | 0.9 s | 0.19 s | 1,105 MB |
| `network` | 10,000 | 40 | 103bd5b | 20 | 20.9 s | 20 s | 16.8 s | | 1,420 MB |
| a tenth of `network` | 1,000 | 10 | 07e09f4 | 4 | 16.9 s | | 0.5 s | 0.31 s | 593 MB |
| **`rush`** | 10,000 | 30 | d6f2b4a | 20 | **4.4 s** | 10 s | 0.7 s | 0.09 s | 370 MB |
| **`world`** | 30,000 | 60 | 71ee04a | 60 | **12.1 s** | 20 s | 0.3 s | 0.06 s | 464 MB |
| `world`, two rounds | 30,000 | 60 | 86957b8 | 20 | 17.3 s | 20 s | 0.8 s | 0.07 s | 354 MB |

In `world` the list of banks is 21% of the download.
On 100 nodes, publication takes 1.2 s and the rest of the added wait is the download of 100 GB, for which plain TCP needed 5.9 s on the same machines. A further round there had 10.1 s. That run was meant to measure the machines' own limit,
and failed to, so it does not count. [The journal](groups.md#what-it-gave) says what a bank's cost and its wait are made of.

![CPU for each bank against nodes](../docs/images/cost-of-a-bank.png)

## Key holders

| | banks | nodes | commit | generators | added wait | receipt wait |
| --- | ---: | ---: | --- | ---: | ---: | ---: |
| **`holders.toml`**, with cheating banks and three holders away | 300 | 6 | 6f04511 | 6 | 3.0 s | 0.7 s |
| the shared secret, with no faults and three banks absent; one round | 300 | 6 | 71ee04a | 6 | 2.3 s | 0.3 s |
| the same with all banks in, so that the round closes early | 300 | 6 | 6f04511 | 6 | 4.9 s | 0.3 s |
| **`network.toml`** with ten holders of 8 cores, two rounds | 10,000 | 30 | 71ee04a | 22 | 19.4 s | 5.0 s |

An upload of `holders.toml` was 16.1 MB. Its rounds run to the deadline, because the cheats are refused, so compare it with the second row.
Of the 10,000 banks, all that could finish were in. Thirty nodes are few for that many, and the largest had 1.27 GB resident.

## One machine

32 AMD EPYC cores and one disk, otherwise idle. [6ec6afc](baseline.md) and a later commit were timed alternately,
three runs each. All runs passed. Each cell lists the three runs, by their worst round; waits are p99.

| `one-machine-steady.toml`, one round | 6ec6afc | 6f04511 |
| --- | --- | --- |
| round time, s | 62.3, 61.4, 61.4 | 61.6, 62.0, 61.8 |
| added wait, s | 2.08, 1.18, 1.17 | 1.41, 1.77, 1.61 |
| receipt wait, s | 3.89, 1.15, 0.06 | 0.13, 0.14, 0.15 |
| close to publish, s | 0.10, 0.09, 0.11 | 0.11, 0.09, 0.09 |
| nodes' CPU, s | 178, 163, 162 | 131, 127, 135 |
| peak memory of a node, MB | 272, 213, 177 | 249, 256, 254 |

Round time is mostly the 60 s deadline. **The added wait was longer in two of the three pairs.** It is nearly all download. We have not found
the cause, but suspect the larger number of requests: an aggregate now comes in 36 parts.

| `one-machine-stampede.toml`, three rounds | 6ec6afc | a1663d4 |
| --- | --- | --- |
| round time, s | 32.6, 31.6, 30.9 | 15.3, 17.2, 15.7 |
| close to publish, s | 0.58, 1.16, 0.98 | 1.96, 1.83, 1.80 |
| ingest, MB/s | 254, 265, 265 | 615, 527, 575 |
| nodes' CPU, s | 422, 373, 381 | 198, 203, 204 |
| peak memory of a node, MB | 601, 505, 508 | 726, 742, 706 |

Six nodes share the disk, and both versions fill it. It takes a burst at 2 to 3 GB/s and then about 500 MB/s ([journal](floor.md)), so
writing two copies in place of three halves the round. The nodes' CPU is 0.53 of what it was ([journal](node-cpu.md)).

These runs show what happens on faster storage. The floor was a program, [since deleted](floor.md), that wrote
three copies of the same bytes with no TLS, hashing or folding. To find the limits of your machines, use iperf3 and fio.

| stampede | commit | ingest, MB/s | the floor, MB/s | ingest ÷ floor |
| --- | --- | --- | --- | --- |
| 12 banks, which fit in the disk's burst; the worse of two rounds | a1663d4 | 955, 1,245, 1,059 | 1,080, 973, 959 | 88, 128, 110% |
| 40 banks, data in memory, one round | 0ba4e01 | 2,370, 2,362, 2,456 | 3,137, 3,193, 3,465 | 76, 74, 71% |
| the same | 6ec6afc | 790, 1,503, 1,437 | 3,165, 3,306, 3,327 | 25, 45, 43% |

Data in memory is no durable setting. The nodes and the load generator are then short of processor.

Against NVIDIA FLARE's homomorphic aggregation, in three runs, compact was 24 to 30 times faster and standard 2.5 to 2.9
times. [flare-comparison.md](../docs/flare-comparison.md) says what each time includes, and how much compact owes to the disk's burst.

One bank encrypts 5 million parameters in about 0.2 core-seconds in compact and 1.5 in standard, on all its cores, while it uploads
([journal](encryption-speed.md)). [flower-comparison.md](../docs/flower-comparison.md) races whole rounds against Flower, and
[the journal](bank-speed.md) has a bank's time and memory with 100 million parameters.

`python benchmarks/results/older/plot.py` draws the plots again.

## Three thousand rounds

We ran 3,000 rounds on 5 nodes, with 4 banks and
2,000 parameters, checked every average, and read all the manifests back:

    go test ./internal/node/daemon -run Endurance -v -timeout 0 -rounds 3000

Each figure is the highest on any node during the 300 rounds before its row. The ledger keeps up to a minute of history, so its size follows the *rate*
of rounds, here about 11 a second.

| rounds | ledger database | ledger folder | memory | open files | files of rounds | manifests |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 300 | 12.1 MB | 109 MB | 138 MB | 91 | 82 | 0.6 MB |
| 900 | 20.9 MB | 143 MB | 170 MB | 83 | 83 | 1.9 MB |
| 1,800 | 22.4 MB | 143 MB | 174 MB | 84 | 86 | 3.9 MB |
| 3,000 | 22.4 MB | 143 MB | 174 MB | 86 | 85 | 5.0 MB |

That was one run of five minutes, at 93972b8. A much shorter run fails the test, which compares its two halves, because the nodes are still warming up.
[Another run](five-thousand-rounds.md) had 5,000 rounds with key holders, whose sums add 34 kB each to every manifest.

### A year of 10,000 banks, at 144 rounds a day

That is 52,560 rounds, here of 5 million compact parameters on 100 nodes. These figures are arithmetic.

| what | size | after a year |
| --- | --- | --- |
| receipts in the ledger | about 1.1 KB each, 11 MB a round | the same: deleted when the round retires |
| records of rounds | about 35 KB each, 13 at most | the same |
| pieces | at most 500 GB a round with copies, 5 GB on a node | the same: deleted within seconds while three replicas work, and otherwise after the publication |
| manifests | up to 0.85 MB a round, with names of 16 bytes | 45 GB; with copies 134 GB, or 1.3 GB on the average node |
| archive files | one for each round, on three nodes | about 1,600 on the average node |

Manifests are placed 256 at a time on three nodes chosen by a hash, which is uneven, so allow each node three times
the average. The ledger's limit is 4 GB, and each operator's order takes about 1 KB of it for good.

## Against FLARE

These are the method and the runs behind [the comparison](../docs/flare-comparison.md).

Both sides get the same updates: one tensor of heavy-tailed values within ±8, with Zipf weights up to 10 million.
On both sides every bank has encrypted its update before the clock starts, and every bank downloads and decrypts the
aggregate before it stops. Starting processes and making keys are not timed. The error is against a float64 average.

**FLARE** is `nvflare` 2.9.0 with `tenseal` 0.3.18. Keys come from its `HEBuilder` with the defaults (degree 8192,
primes of 60, 40 and 40 bits, scale 2^40). The components are those of its `FedAvgRecipeWithHE`, set up alike:
`HEModelEncryptor`, `HEInTimeAccumulateWeightedAggregator` and `HEModelDecryptor`, with its own serialization.
Each bank is a process. The time has the upload, the server's deserializing and adding, the division, the download,
and each bank's deserializing and decrypting.

This is not a whole FLARE deployment, and what is left out is in FLARE's favour:

- Bytes travel over plain loopback TCP, without TLS, FLARE's message layer or its polling for tasks.
- A bank's serializing counts as encryption, before the clock.
- The aggregate is serialized once, and not for each bank. Nothing is written to disk.
- The model is one tensor, and FLARE sends an encryption context with each tensor.
- The server reads four uploads at a time. All 40 at once would add 10 GB to its memory.

**SealedSum** is a real cluster of three nodes, at commit `c6aaf54`. The time has the upload over mutual TLS,
two copies and partial sums with fsync, the receipts, the close, the fingerprint check, publication, the download, and each bank's
verifying and decrypting.

- In its favour, the banks are one Go program that calls the client's packages, each bank with its own connections.
  The real client encrypts while it uploads, and keeps its ciphertext on its own disk, which is left out here.
- Also in its favour, the roster has a least weight, that of the lightest bank. Without one a compact upload is 26 MB.
- Against it, all copies go to the same disk: 16 GB in the standard profile. Its servers' CPU includes their idle
  time while the banks start and encrypt.

### Every run

`load` is the machine's load average just before the run. Here it is only what the runs before it left.

| system | run | load | first upload to aggregate, s | encryption, s | upload, MB | download, MB | server CPU, s | banks' CPU, s | encryption CPU, s | server peak, MB | largest error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| FLARE | 1 | 22 | 54.80 | 15.98 | 287.7 | 160.2 | 69.3 | 78.5 | 463.2 | 4444 | 3.7e-05 |
| SealedSum compact | 1 | 10 | 1.94 | 0.43 | 15.6 | 10.0 | 10.2 | 13.5 | 9.8 | 906 | 1.8e-04 |
| SealedSum standard | 1 | 9 | 18.02 | 3.50 | 200.2 | 33.8 | 59.8 | 41.3 | 107.1 | 2321 | 4.8e-04 |
| FLARE | 2 | 22 | 54.15 | 10.73 | 287.7 | 160.2 | 69.3 | 88.3 | 267.9 | 4471 | 3.7e-05 |
| SealedSum compact | 2 | 12 | 2.20 | 0.50 | 15.6 | 10.0 | 10.7 | 15.9 | 10.2 | 911 | 1.7e-04 |
| SealedSum standard | 2 | 15 | 20.52 | 4.07 | 200.2 | 33.8 | 62.2 | 45.6 | 117.2 | 2341 | 4.8e-04 |
| FLARE | 3 | 61 | 57.48 | 10.76 | 287.7 | 160.2 | 71.9 | 81.9 | 285.1 | 4533 | 3.7e-05 |
| SealedSum compact | 3 | 21 | 1.99 | 0.42 | 15.6 | 10.0 | 10.3 | 14.0 | 8.9 | 949 | 1.7e-04 |
| SealedSum standard | 3 | 18 | 20.53 | 3.88 | 200.2 | 33.8 | 65.3 | 43.1 | 115.8 | 2270 | 4.9e-04 |

At `a1663d4`, on another such machine, all three were quicker: 50.6, 1.83 and 17.2 s, which gave 24 to 30 times for compact and 2.5 to 2.9 for standard.
On a busy machine, an earlier compact was only 7 to 14 times faster. At `48ca443`, with three full copies and the earlier compact format, six runs gave 15 to 23 times for compact and 1.5 to 2.2 for standard.
