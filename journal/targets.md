# Every target, and what is weak

The figures and their runs are in [docs/performance.md](../docs/performance.md). Waits are p99, in the worst round. Each figure from separate machines is
from one run. `git show 6ec6afc:journal/targets.md` has the first version's targets. **No release has been made**, and the checks that must come before one are listed last.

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

- 10,000 faults on real processes, and a million simulated seeds. [fault-campaigns.md](fault-campaigns.md) and [simulation.md](simulation.md) say what has run.
- A campaign on separate machines with real power loss. The last one was on the first version, and storage has changed since.
- All the measurements on one commit, and Harrowgate on 30 nodes without faults at the close.
- Running the container images, the Compose file, the Kubernetes manifests and the systemd units, or anything on macOS or Windows.
- A rolling upgrade across a real change of format.

## Known to be weak

[The limits](../docs/guarantees.md#the-limits) and [SECURITY.md](../SECURITY.md) list what is not promised. Beyond those:

- **The download is now most of the added wait**, and it has not been tuned. On one machine, the steady workload's added wait was longer than the first
  version's in two pairs of three. We suspect the 36 requests in which an aggregate now comes.
- **Losing a voter for good, and then a majority before its vote has moved, stops the cluster until an operator overrides.** Five of 392 random workloads did that.
- **`bench --floor` ignores groups**, and failed with 10,000 banks on 100 nodes. It has since been [deleted](floor.md).
- **The ledger barely advances when fsync takes a second**; see [ledger-under-load.md](ledger-under-load.md#when-every-fsync-takes-a-second).
- **A disk must hold its share of a whole round.** Partial sums would let pieces be deleted early, but that is not built.
- **A receipt in the ledger has its pieces' hashes and the bank's signature**, and so far more than 100 bytes. Only its group's nodes read it.
- **The nodes' CPU rose by 9% over six rounds** of Harrowgate on 12 nodes. We do not know whether that was the hosts or the nodes.
- **A drain's re-read is not paced**, and a manifest with no sound copy anywhere blocks the removal of nodes.
- **A model cannot be removed**, and a federation has at most eight.
- **With key holders, a training loop stops after an abandoned round**, because a bank may not send the same values again.
