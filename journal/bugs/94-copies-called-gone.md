# Bug 94: The status says that every copy of a piece is gone while its nodes are only starting

Status: open.

**How it showed.** During [a check of the promises](../promise-checks.md), several nodes had just restarted, and two showed "it is starting".
The status said that round 3 could not publish, since every copy of a piece was gone, and offered abandoning it. No piece had been
damaged, and the round published by itself within seconds. That breaks §V3, by which the status gives the true reason. It was seen once, by eye.

**The cause.** `lostPieces` in `internal/node/status` hopes for a replica only if that does not answer at all. One that answers, but is
starting and so serves no file, is taken to have no copy.

**The fix.** None has been tried, for lack of time. A replica that reports a problem should count among those that may have the piece.

**The test.** `TestAPieceIsNotCalledGoneWhileItsReplicaIsStarting` is expected to fail.

## The attack

Not attacked yet.
