# Every target, and what is weak

The figures and their runs are in [docs/performance.md](../docs/performance.md). Waits are p99, in the worst round. Each figure from separate machines is
from one run. `git show 6ec6afc:journal/targets.md` has the first version's targets. **No release has been made**, and the checks that must come before one are listed last.

## The download, and the cost of a bank

These are the newest targets. The sections after this one are from before 69fb31e.

| target | result |
| --- | --- |
| 10,000 banks in training: added wait of 10 s on 40 nodes, 6 s on 100, and 20 s on 24 | met: 7.4, 3.2 and 11.1 s, with all in. The old commit had 10.1 and 16.4 s on the same 40 machines |
| they download 5.2 MB | **missed**: 5.25 to 5.27 MB, of which 5.01 are the low bits |
| 30,000 banks on 80 nodes: all in, 15 s | met: 9.7 s. The first round had 15.2 s |
| Harrowgate in training on 3 nodes: both waits 5 s, 9 MB down | met: 4.1 and 1.8 s, 8.84 MB |
| the same far away: 4 s | met: 3.0 s |
| Harrowgate in `standard` on 7 nodes: both waits 5 s | **missed** in both runs: 5.3 and 14.8 s, and 6.6 and 20.6 s. The fullest machines' processors are full. Runs of pieces do nothing for pieces this large, and we tried no second design. Eight nodes met it: 3.9 and 3.8 s |
| a first round or a jump at most 10% slower | met where we timed alternately: 10.4 and 10.7 s against 13.7 and 11.4, and 9.6 and 8.8 s against 11.2 and 10.6. In whole rounds, not alternated, 11.5 and 12.0 s against 16.4 and 10.1 |
| compact Harrowgate at 0.55 of the nodes' CPU | **missed**: 0.63; [runs.md](runs.md) |
| an idle cluster at a third of the CPU | met: 0.24; [idle-nodes.md](idle-nodes.md) |
| at most 1 GB a node | met, barely: 988 MB |
| no older workload slower | seven of nine comparisons are better or level. The medians of two are worse, within the noise |
| `slow-machines.toml` on one machine, with fewer connections | **half met.** It passed on 8 cores once the lab stopped taking a lack of files for dead nodes (7715f11). But the generator still reaches 20,000 files: without groups, a bank still connects to each of the 12 nodes |
| a default upload of at most 21 MB | met: 20.0 MB |
| 100 million parameters from Python: 1.2 GB, and 5 s each way | met: 1.1 GB and 3 s. A caller that keeps its update while it fetches needs 1.26 GB |
| 0.6 of Flower's time, at 2.4 times its CPU | **missed**: 0.67 and 2.7. With least weights, 0.58 and 2.4; [bank-speed.md](bank-speed.md) |

## Fewer machines

| target | result |
| --- | --- |
| Harrowgate on 12 nodes, and its compact form on 4: both waits at most 5 s, with kills | met: 3.8 and 2.5 s, and 3.8 and 4.1 s |
| the fewest nodes | compact: 4, since 3 had 6.4 s. Standard: 10, in a run of two rounds; the run on 9 had too few generators to tell |
| the large model on 40 nodes: added wait at most 10 s | met: 6.1 s |
| a stampede costs the nodes half the processor time | **missed**: 0.53. What remains is in [node-cpu.md](node-cpu.md) |
| ingest at 90% of the floor on a fast disk | **missed in one run of three**: 88, 128 and 110%. With the data in memory it is 71 to 76% |
| at most 1 GB a node | met in the workloads of these targets: at most 802 MB. With key holders and 10,000 banks on only 30 nodes it was 1.27 GB |
| compact 30 times as fast as FLARE | **missed in two runs of three**: 30.1, 27.6 and 24.4 |
| standard 5 times as fast as FLARE, with less server CPU | **missed**: 2.5 to 2.9 times, because the disk is full of work. The CPU is equal |
| three copies against partial sums | both were built; [partial-sums.md](partial-sums.md) |

## Bad days

| target | result |
| --- | --- |
| slow machines: all banks in, added wait at most 10 s | met: 5.0 s. **Two replicas of one shard that slow down at the close** still cost up to 15 s on one busy machine |
| a fault at the close or publication: added wait at most 3 s | **missed**: 3.7, 3.2, 2.6 and 3.1 s. Publication takes under 0.9 s of that, and the download the rest; [paused-at-the-close.md](paused-at-the-close.md) |
| 150 ms and 1% loss: added wait at most 4 s, receipt wait at most 3 s | **missed**: 5.9 s. The receipt wait was met, at 2.3 s; [round-trips.md](round-trips.md) |
| overload keeps 90% of the best rate, and starves no straggler, with no link declared | met at twice the capacity. Three times was not run again |

## Scale

| target | result |
| --- | --- |
| 10,000 banks on 100 nodes: receipt wait at most 3 s | met: 0.7 s |
| the same: added wait at most 8 s, or 1.25 times the floor | **missed**: 11.1 s. `bench --floor` failed at this size, and plain TCP needed 5.9 s; [groups.md](groups.md#why-the-download-is-slower-with-10000-banks) |
| the same: a quarter of the first version's CPU for each bank | **missed**: 0.27 s against 0.73, which is 0.37. On 40 nodes, which are busier, it is 0.20 s |
| a bank costs at most 1.3 times as much on 10 nodes as on 100 | met: 0.31 and 0.27 s |
| 10,000 banks on 40 nodes: all in, added wait at most 20 s | met, barely: 19.6 s. Two earlier commits with half the generators had 20.6 and 20.9 s |
| a rush with a lost disk: both waits at most 10 s | met: 4.4 and 0.7 s, at d6f2b4a |
| 30,000 banks on 60 nodes: added wait at most 20 s, and the list of banks at most a quarter of the download | met: 12.1 s and 21% |
| 300 node processes on one machine | ran once, and passed; [cost-of-a-bank.md](cost-of-a-bank.md) |

## Encryption, trust and structure

| target | result |
| --- | --- |
| a smaller compact format | 13 to 16 MB up and 10 MB down, for 300 banks; [one-time-keys.md](one-time-keys.md) |
| signatures cost the nodes at most 5% | met: 41.5 against 41.7 s, on a third of the steady workload |
| with key holders, an upload of at most 16.5 MB | met: 16.1 MB |
| with key holders, each wait at most 1 s longer, or 3 s with faults | met on separate machines: the added wait was 0.7 s longer, and the receipt wait 0.4 s. On one busy machine the added wait was up to 2.8 s longer without faults; [key-holders.md](key-holders.md) |
| 10,000 banks with key holders | met: all that could finish were in, on 30 nodes |
| the restructuring is no slower | met, but the commit that was timed also has the smaller upload |
| 15% fewer lines | **missed**: the code grew; [structure.md](structure.md) |

## Before a release

These have not been done on the present code:

- 10,000 faults on one commit, and a million simulated seeds. The last two batches had 6,641 and 5,736 faults; see [fault-campaigns.md](fault-campaigns.md) and [simulation.md](simulation.md).
- A long campaign on separate machines. One of 9 minutes, with real power loss, passed.
- All the measurements on one commit, and Harrowgate on 30 nodes without faults at the close.
- Running the container images, the Compose file, the Kubernetes manifests and the systemd units, or anything on macOS or Windows.
- A rolling upgrade across a real change of format.

## Known to be weak

[The limits](../docs/guarantees.md#the-limits) and [SECURITY.md](../SECURITY.md) list what is not promised. Beyond those:

- **The download is still most of the added wait.** A first round, a jump and every round of `standard` download the whole aggregate.
- **Losing a voter for good, and then a majority before its vote has moved, stops the cluster until an operator overrides.** Five of 392 random workloads did that.
- **`bench --floor` ignores groups**, and failed with 10,000 banks on 100 nodes. It has since been [deleted](floor.md).
- **The ledger barely advances when fsync takes a second**; see [ledger-under-load.md](ledger-under-load.md#when-every-fsync-takes-a-second).
- **A disk must hold its share of a whole round.** Partial sums would let pieces be deleted early, but that is not built.
- **A receipt in the ledger has its pieces' hashes and the bank's signature**, and so far more than 100 bytes. Only its group's nodes read it.
- **The nodes' CPU rose by 9% over six rounds** of Harrowgate on 12 nodes. We do not know whether that was the hosts or the nodes.
- **A drain's re-read is not paced**, and a manifest with no sound copy anywhere blocks the removal of nodes.
- **`make test` takes 15.5 minutes** on 2 idle cores from empty caches, against an aim of 15.
- **Two long tests can fail on a starved machine because they come to check nothing.** At a load average of over 400, `TestEveryBehaviourInRuns` saw no replayed piece in a run, and
  `TestLowBitsAndLettersUnderFaults` no round under a new key. No promise was broken. They pass on a quiet machine, and we have not changed them.
- **A model cannot be removed**, and a federation has at most eight.
