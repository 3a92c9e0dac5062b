# Bug 94: The status says that every copy of a piece is gone while its nodes are only starting

Status: mended.

**How it showed.** During [a check of the promises](../promise-checks.md), several nodes had just restarted, and two showed "it is starting".
The status said that round 3 could not publish, since every copy of a piece was gone, and offered abandoning it. No piece had been
damaged, and the round published by itself within seconds. That breaks §V3, by which the status gives the true reason. It was seen once, by eye.

**The cause.** `lostPieces` in `internal/node/status` hopes for a replica only if that does not answer at all. One that answers, but is
starting and so serves no file, is taken to have no copy.

**The fix.** A replica that reports a problem, and has not itself said that it lacks a piece, now counts among those that may have it.
The status then says that no copy can be reached unless that node comes back. That costs nothing.

**The test.** `TestAPieceIsNotCalledGoneWhileItsReplicaIsStarting` failed before the fix, and passes with it.

## The attack

By reading, an independent check found that a replica with a problem was still taken to have no copy if it lacked any other piece. It now counts unless it
lacks that very piece, and the test has this case. A second check read this further mend, and found no other fault. A replica's word is from its last attempt, so for a second or two after a node has come back the status can still be out of date.
