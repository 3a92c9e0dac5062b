# Tests changed with the zones of a shard, the asking of nodes, and key holders' shares

A model made these changes. Nobody else has checked them yet.

| test | change | reason |
| --- | --- | --- |
| `TestReplicasAreInThreeZonesThoughOneZoneIsSmall`, expected to fail | Replaced by `TestNoZoneHasBothOfAPiecesFirstCopies` and `TestNoShardLiesInOneZoneWhileAnotherHasAUsableNode` | It asked for three zones in every group although one zone has one node, which would leave one group for 10,000 banks. No promise needs that ([bug 77](../bugs/77-two-replicas-in-a-zone.md)). The new tests check what the promise says, over more than 2,000 layouts. |
