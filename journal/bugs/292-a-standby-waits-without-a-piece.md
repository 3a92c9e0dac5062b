# Bug 292: A large round's standby puts off the last sum though it lacks a piece

Status: mended. It was never released.

## The cause

The standby [leaves the disks to the downloads](../large-rounds.md), for up to a second for each 50 MB of sums, because it has the pieces. Nothing checked that it had.
A third copy is skipped while an earlier one is late, and a missed one is fetched only until the round publishes.
So with over 500 MB of sums on a node, the last banks' updates could be on two disks for longer than promise 11 allows.

## The fix

It waits only if its disk has every piece that its own sum lacks.

## The tests

`TestALargeRoundsStandbyPutsOffTheLastSumOnlyIfItHasEveryPiece` fails without the fix.
