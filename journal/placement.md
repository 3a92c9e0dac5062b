# Placement

**Since then:** A new replica copies one [partial sum](partial-sums.md) and only the pieces after it, so a repair is much shorter than these. Shards move after 10 s.

A shard needs two of its three replicas to take a piece or to publish. So two failures in one replica set stall the
whole round until one node is back or replaced (20 s, and then the copying), and three lose data. Which sets exist decides
how often that happens, how even the load is, and how many nodes share a repair.

## Three placements on 100 nodes

- **Ring** (`place.Groups`): a node and its next neighbours in other zones.
- **Random**: one node drawn from each zone for each shard.
- **Triples**: 33 fixed, disjoint sets, with one node left over.

All are counted exactly, with three zones and the real choice of successors, by
`go test ./internal/node/place -run TwoFailures -v`. Random is one seeded draw. The first rows are 5 million compact
parameters, the second the same in the standard profile, the third 100 million compact, and the last is the most shards
that a round can have.

| shards | placement | 2 failures stall | 3 lose data | fullest node ÷ mean | sources of a repair | successors | shards through the busiest |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 77 | ring | 3.6% | 0.048% | 1.30 | 3.5 | 2.0 | 1.33 |
| 77 | random | 4.5% | 0.048% | 2.60 | 5.0 | 2.6 | 1.05 |
| 77 | triples | 2.0% | 0.020% | 1.30 | 2.0 | 2.0 | 1.44 |
| 100 | ring | 4.0% | 0.062% | 1.33 | 4.0 | 2.3 | 1.67 |
| 100 | random | 5.7% | 0.062% | 3.00 | 6.0 | 2.6 | 1.53 |
| 100 | triples | 2.0% | 0.020% | 1.33 | 2.0 | 2.4 | 2.01 |
| 300 | ring | 4.0% | 0.062% | 1.33 | 4.0 | 7.0 | 4.33 |
| 300 | random | 16.0% | 0.185% | 1.78 | 15.8 | 4.6 | 3.98 |
| 300 | triples | 2.0% | 0.020% | 1.11 | 2.0 | 6.4 | 6.03 |
| 1,024 | ring | 4.0% | 0.062% | 1.40 | 4.0 | 20.0 | 13.52 |
| 1,024 | random | 41.4% | 0.627% | 1.50 | 41.0 | 10.9 | 7.60 |
| 1,024 | triples | 2.0% | 0.020% | 1.04 | 2.0 | 21.0 | 20.68 |

The last column is the most that any one node sends or fetches after a failure, averaged over failures. Repair time is
proportional to it.

## Repair time

`BenchmarkRepair` in `internal/node/daemon` loses one of 12 node processes and times its successors, from the moment the shards
move until they hold every receipted piece. One run each, on a busy machine with one disk:

| pieces | lost | time | a shard's rate |
| --- | ---: | ---: | ---: |
| 50 banks, 3 shards of 1.6 MB | 234 MB | 1.4 s | 58 MB/s |
| 330 banks, 3 shards of 0.25 MB | 251 MB | 2.9 s | 29 MB/s |

A shard fetches one piece at a time, so a round trip and an fsync set the rate for small pieces. At 29 MB/s, a shard of
10,000 pieces of 328 KB takes 113 s, whatever the placement. If instead each node can spare 75 MB/s, the table gives 58 s
for the ring, 46 s for random sets and 63 s for triples. Only the ring's was measured. Publication does not wait for a
repair: the two survivors are enough.

## Why the ring stays

Random sets lose on everything but repair, and their fullest node, which sets the round's time, has up to three times the
mean. Triples are the real rival: they halve the chance of a stall, and with many shards they are more even. They repair
8% to 53% slower, and they use nodes three at a time: with 5 nodes two stand idle, and with 8 a quarter does, where
the ring uses any number. Most clusters are that small, a stall is a delay and not a loss, and 4% of double failures is
rare enough, so there is one placement for all sizes. For clusters of hundreds, triples would be the better choice.

The table also shows a flaw. 100 nodes do not divide into three zones, and where the ring closes, two nodes of one zone
meet and their neighbours get a fourth shard: the 1.33. Use a multiple of three. ([A later change](equal-shares.md) gave all nodes equal shares of the pieces.)

## Zones

Every shard has one replica in each zone, and five votes fall 2, 2 and 1, so a lost zone leaves two replicas of every
shard and at least three votes. `TestAZoneIsLostForGoodUnderLoad` shows it on 9 processes. While banks upload, it kills a
zone with two votes (the leader's, if that has two) and deletes its disks. No bank submits twice and the round needs them
all, so one lost receipt would fail it. The round and the next publish with the right average, with repair turned off; and
with repair on they also survive the loss of a fourth node afterwards.

Two limits follow from the same rule. Until the repair is done, the survivors have no slack. And spreading over zones comes
before spreading the load: with exactly three zones each holds one copy of everything, so a zone with few nodes overloads
them. Keep zones equal, and bring a lost zone's nodes back together rather than one by one.
