# Bug 289: A drain, scattered rot or one disk could lose the snapshot of the base

Status: mended. What is left is [a limit](../limits.md#d-every-honest-copy-is-gone).

**How it showed.** By reading, after [bug 278](278-safe-without-a-snapshot.md). Each case loses a model of differences only if no bank has its state any more.

| case | cause | fix |
| --- | --- | --- |
| A drain removed the node with the only sound copy | A node's account of what it holds left out the snapshot | After each order to drain, every keeper reads its copy and compares it with all the nodes'. If the keepers have none and the leaving node is down, the drain waits until that is started or revoked |
| Copies that had rotted in different chunks were all given up | One rotten chunk made a node forget its snapshot | It keeps and serves the rest, and takes each chunk from any node. A copy gives way to an older one only if all the nodes that are up say that they cannot mend it |
| A first snapshot was on one disk, which the status called safe to take | The others copy it only at their next look, up to 2 s later | The bank gives it to a second keeper before its fetch returns. A keeper that was given it is unfinished until all the others have it |

"First" covers any snapshot that has no useful one before it. A node that is no longer a keeper deletes its own only once all three say that theirs is sound.

**What it cost.** A bank sends a first snapshot twice, and a drain reads each copy once.

**The tests** are in `client/snapshot_copies_test.go`.
