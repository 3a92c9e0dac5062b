# Bug 140: A false word on compaction stalls a node until it restarts

Status: mended.

## How it showed

It was found by reading, after the stall in [bug 1](01-revoked-node-replaces-the-ledger.md). A member of the ledger that lies, and is not revoked, tells a watch that the history begins at a huge revision.
The node that believed it then hears of no more changes, and so cannot answer, until somebody restarts it. No answer is wrong, and nothing is lost.

A lying node may stop the service. But this stall took one answer, and outlived the liar's revocation, after which rounds must go on (§A5). Nor may a node hang on what another says (§F11).

## The cause

`Ledger.follow` remembers up to which revision the history is compacted, so that an idle ledger in a busy etcd is not listed over and over. It began every later watch there, and never forgot it.

## The fix

A node already restarts its watches when they stay still while the ledger is ahead. It now forgets that revision too. If it was true, the next watch is told so again.
A member that goes on lying can still stall the nodes that watch it, until it is revoked.

## The test

`TestAFalseCompactionDoesNotStallTheViewForGood` failed without the mend. It runs in memory. The case was not played on real processes.

## The cost

A watch that falls silent can cost one more list of the ledger. No format or protocol changed.

## The attack

An independent check read the mend, ran its test again, and found no fault. It considered a false revision that is huge, a little ahead or negative, and a true word on compaction that comes together with the restart.
Only a watch that stays still while the ledger is ahead makes the node forget, so an idle ledger is not listed over and over. It did not play the case on real processes.
