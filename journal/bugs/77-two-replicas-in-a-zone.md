# Bug 77: With groups and one node down, two replicas of a shard share a zone

Status: fixed.

## How it showed

In 74 of 369 clusters over three zones, a round that opened with one node down had a group without a node in some zone.

## The cause

The ring of nodes was cut into equal slices, whatever their zones.

## The fix

A round has up to two groups fewer, if every group then spans three zones.

## The tests

`TestEveryGroupsReplicasAreInThreeZones` in `internal/node/place`.

## The cost

The remaining groups each carry more. With very uneven zones, or many nodes of one zone down, two replicas can still share a zone.

## All three copies in one zone

The rest was worse than "The cost" says. With zones of 11, 2 and 2 nodes and five groups, whole groups lay in the large zone. The ledger outlived that zone, and updates with receipts did not.
Of 1,345 layouts of three zones, 106 had such a shard with 1,000 banks, and 430 with 10,000. There were three ways to get one:

| cause | rule now |
| --- | --- |
| The ring was cut into more groups than the small zones had nodes. | A round has only so many groups that each spans two zones. |
| From 50 nodes on, voters get no group, and that could empty the small zones. | The voters keep their work in that case. |
| Slow nodes get no work, so with one zone down and one slow, every shard went to the third, also in an open round. | In a cluster of three zones or more, a slow node keeps or takes a copy if it is the only one outside that zone. |

To forbid two copies in one zone was turned down. Five nodes in three sites need them once a site is lost, and zones of 15, 15 and 1 nodes would get one group for 10,000 banks. Promise 11 covers two copies.
A cluster of two zones is not meant to outlive either, so there a slow zone is still left out.

Uneven clusters now get fewer groups: zones of 11, 2 and 2 get at most four. With one zone down and another slow, receipts wait for the slow one.

The tests are `TestNoZoneHasBothOfAPiecesFirstCopies` and `TestNoShardLiesInOneZoneWhileAnotherHasAUsableNode`, each over more than 2,000 layouts.
