# Bug 77: With groups and one node down, two replicas of a shard share a zone

Status: partly fixed.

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

## The attack

By reading only. Nothing was found beyond the limit under "The cost".

`TestReplicasAreInThreeZonesThoughOneZoneIsSmall` is expected to fail, for very uneven zones.
