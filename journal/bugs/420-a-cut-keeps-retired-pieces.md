# Bug 420: A cut between two sites keeps retired pieces

Status: open.

An independent tester of storage found it (storage 2).

A node deleted a retired round's pieces only once it had heard three replicas of every shard, so across a cut the disks filled in three rounds.
The tester's script passed once when the pieces also went if each shard's result was on this disk, or on two others by their own word. That is not in the product: the simulation's check of deletions refused the change that had it, and there was no time to settle which is right. [The patch](../deleting-moved-results.patch) has it.

CI has no test of it yet.
