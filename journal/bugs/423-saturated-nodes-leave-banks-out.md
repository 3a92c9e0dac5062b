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
The tester's three scripts passed twice each.

## The attack

- An independent tester restarted all nodes during a long upload. No node remembered the earlier pieces, so the bank looked too slow to wait for, and was left out.
  No upload is now judged by its pace if both nodes that took some piece may have forgotten it. That script then passed, in one run.
- Runs for [bug 422](422-a-full-link-into-the-cluster.md) closed at 47 and 52 s of 60, while banks still waited. They had moved to another node's queue after the deadline, and neither node knew both that they had asked in time and that they were still there. The accounts now say so.

Both are cases of the test above. The tester also read that a mark counted as a fault of a whole `replace_after`, which may be an hour. It now counts as at most 10 s.
