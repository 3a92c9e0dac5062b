# Every target, and what is weak

The figures and their runs are in [docs/performance.md](../docs/performance.md). Waits are p99, in the worst round.

## Correctness

| target | result |
| --- | --- |
| both one-machine workloads pass at full size, under 2 GB a node | met; [baseline.md](baseline.md) |
| 300 rounds and 1,000 random faults on real processes, with no violation | met at `19af11c`: 815 rounds and 2,089 faults, and 1,552 rounds more with drains, rotations and revocations |
| a campaign on separate machines, with real power loss | met, six times; the last at `19af11c`, with 133 rounds and a replaced machine |
| 100,000 simulated seeds | met: all pass on the final node, at 19af11c. One failed at 39c0d0a, through a fault that no system could survive, and the test was changed. Checking that change found two real bugs in draining, both fixed; [simulation.md](simulation.md). On earlier code 14 failed, 9 of them through bugs since fixed |
| a failing seed replays | met: 2,000 of 2,000 seeds had the same trace in two processes, and every planted bug replays |
| an operator is needed only when the ledger loses its quorum while a voter stays missing | met. A restarted voter does not count towards the quorum, so restarts just after a voter is lost are that case; [guarantees](../docs/guarantees.md#the-limits) |
| planted bugs are caught | met: all 20 in the simulation, and all 7 in the campaign on real processes |

## Speed

| target | result |
| --- | --- |
| Harrowgate: added and receipt wait at most 5 s, with kills | met: 1.2 s and 1.9 s on the final code, 19af11c. In five earlier runs, at worst 2.8 s and 4.9 s |
| close to publish at most 1 s; at most 1 GB a node; flat | met: under 0.1 s, 286 MB. Memory rose by 64 MB at the first kill, and then stayed within 22 MB; in two earlier runs it rose by 110 and 150 MB |
| a fault at the close or publication: added wait at most 10 s | met: 4.8 s, at 6bbdc60 |
| stampede at 75% of the floor | met: 91% on the final code. Earlier commits had 74, 83 and 101% |
| 1,000 stalled connections cost at most 10% | met: no loss on 30 nodes, with 810 to 880 open at a time. On 6 nodes they cost 6%, and 7 and 10% earlier |
| overload keeps 90% of the best rate | met: on the final code, 93 and 100% at 3.3 times the capacity, and 96 to 111% in six rounds at 2.2 times; [overload.md](overload.md) |
| overload starves no straggler, and holds no election | met in those rounds, **for stragglers that give their link's speed**. When none did, 3 of 5 were left out |
| the fewest nodes | compact: 5. Standard: 20; 18 failed, and 19 was not tried |
| one machine at 80% of the floor | met: 101, 92 and 88% on the final code. Against single passes that caught the disk in a long burst it is 37 to 46%; [floor.md](floor.md). With the data in memory, where processors are the limit, it is 45 to 50% |
| faster than the baseline | medians of three runs. Steady: added wait 1.4 s against 1.8 s. Stampede: **no faster on a disk that both fill**, 33.8 s against 32.1 s with ranges that overlap; 6.2 s against 7.9 s with the data in memory |
| 10 times FLARE with compact; faster with standard | met in all six runs on an idle machine: 15 to 23 and 1.5 to 2.2 times. Compact needs a fast disk for that, and had 7.0, 14.2 and 12.3 on a busy machine |
| encrypt in 0.5 and 3 core-seconds | met: 0.2 and 1.5 |
| a 20 MB upload | **missed**: 25.2 MB; [upload-size.md](upload-size.md) |

## Scale

| target | result |
| --- | --- |
| 10,000 banks and the large model on 100 nodes: round time at most 240 s, 2 GB a node | met: 167 s and 434 MB on the final code, with 99 nodes; the large model took 136 s on an earlier commit. **Missed in one run on busy hosts**, 263 s at 7cfb998, where earlier code did worse |
| a bank needs at most 1 GB beyond its model | met: 0.53 GB |
| the ratio to the floor stays at 80% of what it is on 6 nodes | met: 73 or 87% on 6, then 91, 83 and 113% |
| one node down costs at most 5 s, the leader 10 s | met: 1.0 s and 4.9 s, from one round each |
| a zone lost; nodes added and drained under load | met, on one machine with small models only |
| bounded over 2,000 rounds | met: 3,000 rounds; [docs/sizing.md](../docs/sizing.md) |

## Use

| target | result |
| --- | --- |
| Python package, personalization, Flower, FLARE | met. On synthetic fraud, 0.783 through SealedSum against 0.782 in plaintext |
| deployment, status page, alerts, membership, rotation, backup | met. The systemd unit, the Kubernetes manifests and the Grafana dashboard were validated and **never run** |
| `make test` near 10 minutes on 32 cores, and passing on 2 | met: 4 minutes at 89c288e with the build cache warm, and 10 for the whole of CI on the final code. On 2 cores, without root and from empty caches, it passed in 27 minutes at 776d89e, 30 at ddd1da5 and 27 at e76a5c8, and as root with warm caches in 15 on the final code; there it leaves out the race detector |

## Known to be weak

- **The ledger barely advances when fsync takes a second**, as on a badly overloaded machine. One recovery took 115 s.
  There is no single cause; see [ledger-under-load.md](ledger-under-load.md#when-every-fsync-takes-a-second).
- **Under overload**, publication takes up to 2.6 s. On disks of 5 MB/s the gate lets everybody in, and stragglers are left out; see [admission.md](admission.md).
- **Hundreds of very slow banks on a few nodes** can use up the buffers; see [docs/sizing.md](../docs/sizing.md).
- **Admission can slow a stampede on fast hardware if many banks are absent**, since the gate opens only when all that the round lacks is little work;
  [overload.md](overload.md#when-the-gate-is-not-needed). A node without shards cannot judge the load, and admits nearly everyone.
- **A drain's re-read is not paced.** In one run a drain in mid-round raised the receipt wait from 0.8 to 2.2 s. Reading one old manifest hashes its whole bundle.
- **Two slow replicas of one shard** set the pace of a whole round. Shards move off a node that is down, not off one that is slow.
- **A drain can lose an old manifest or a sum if all three of its other copies rot during the drain**, or if the page cache hides older rot in a small file. Keep the disk until an audit has passed.
- **A manifest with no sound copy anywhere blocks the removal of nodes**, and so does such a sum until its round expires. The operator is told which, and cannot override it.
- A disk that hangs only on reads is not noticed. A write that races the deletion of its round can make a node report, briefly and falsely, that it cannot write.
- `sealedsum campaign` keeps every ciphertext that it has sent, about 6 GB after eight minutes with 300,000 parameters.
- **At 10,000 banks the download takes 13 to 18 s**, and we did not find out why it is slower for each byte than at 300.
- **Every node reads every receipt's hashes.** That is the first thing to break beyond this size; see [scale.md](scale.md).
- **The error bound is nearly used up on purpose**: up to 9.5e-4 of 1e-3, to make downloads small. A smaller bound or tolerance buys it back.
- **The defence against key recovery ends in judgement**, and no lattice estimator was run. One key file must never serve two clusters.
- The certificate authorities cannot be rotated. Banks do not learn of a revoked node.
- No campaign mixes a restore, or the revocation of a node, with random faults. Nothing was run on macOS.
