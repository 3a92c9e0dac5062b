# Bug 423: Saturated or killed nodes leave punctual banks out

Status: fixed.

## How it showed

An independent tester of overload showed it (K41). Of 24 banks that began at the opening, 5 or 6 were left out behind narrow links between the nodes. With one node killed, up to 12 of 16 were.

## The cause

The close looked only at the quorum and the round's age.

## The fix

The close is put off, by at most one more deadline, for banks that the cluster has held up. [The entry](../time-that-is-owed.md) has the design and its cost.
The workload `harrowgate` now fails if it leaves out a bank that could have finished (K62). It needs 30 machines, and has not been run with that limit.

## The tests

`TestTimeThatTheClusterTakesDoesNotCountAgainstABank`, and the others in `control/putoff_test.go`.
