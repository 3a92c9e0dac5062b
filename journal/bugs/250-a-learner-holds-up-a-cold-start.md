# Bug 250: A learner that has missed its promotion holds up the ledger for good

Status: mended.

## How it showed

An [attack on the new cluster after a stop](../attack-on-the-ledger.md) found it by reading, and the voters' simulation then showed it in its first seed. After an override the ledger has one voter, which promotes a learner by itself.
If it restarts before the learner has applied that, it waits for the learner to be ready for a new cluster, and the learner runs on in the old one. Nothing was lost, and a restart of the learner would end it.

## The cause

A member stays in its cluster while its fellows are a majority of the voters. The learner counted itself as a fellow, and not as a voter, so it was one of one.

## The fix

A learner counts itself as a voter too, since it may be one. It costs nothing.

## The tests

`TestInterruptedMoves`, in the voters' simulation, keeps Raft's messages from one member while the votes move, and then restarts the leader and some others.
`TestWhenAMemberWithoutALeaderLeavesItsCluster` has the count. It was not shown on real processes, where the moment lasts about one round trip.
