# Bug 560: A result whose write failed counts as durable after it has moved away and back

Status: fixed.

The final check found it, in seed 83009616 of the simulation at 3f7b5c18. It has not been shown on real processes. A node's fsync of a result failed, and the shard then moved to another node and back. The node read the file, and counted it as one of the three copies, though a power cut could have taken it. The other two copies were sound. In seed 83015916 a fourth node deleted its own copy on that word.

**The cause.** Before it deletes a result that has moved, a node forgot all that it knew of the shard's files, and so also that a write had failed. The deletion was then put off, since the other file was being written.

**The fix.** It now forgets only what it has read. The test is `TestAResultWhoseWriteFailedStaysInDoubtIfItsDeletionIsPutOff`, which failed before, and both seeds pass. The fix costs nothing.
