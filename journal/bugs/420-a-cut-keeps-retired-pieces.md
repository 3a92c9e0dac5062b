# Bug 420: A cut between two sites keeps retired pieces

Status: fixed.

An independent tester of storage found it (storage 2). It is also what was left of bug 110, where a replica never says what it holds.

A node deleted a retired round's pieces only once it had heard three replicas of every shard, so across a cut the disks filled in three rounds.
The pieces now also go if each shard's result is on this disk, or on two others by their own word. The node's partial sums stay until it has heard all three, and so does the banks' ciphertext.
A full node that cannot store a result which has moved to it no longer keeps that round's pieces either, if three others hold the result.

The simulation had refused an earlier change with this deletion, but for [another one in it](419-an-outage-fills-the-disks.md). Its check of pieces is unchanged.

The test is `TestARetiredRoundsPiecesGoThoughAReplicaIsBeyondACut`. The cost is that a round which then loses every result and partial sum of a shard needs the banks' ciphertext.
