# Bug 420: A cut between two sites keeps retired pieces

Status: fixed.

An independent tester of storage found it (storage 2).

A node deleted a retired round's pieces only once it had heard three replicas of every shard, so across a cut the disks filled in three rounds.
The pieces now also go if each shard's result is on this disk, or on two others by their own word. The partial sums stay until three have answered.

The test is `TestRetiredPiecesGoThoughAReplicaIsBeyondACut`.
