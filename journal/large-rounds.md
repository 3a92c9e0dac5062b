# Large rounds

**The problem.** A partial sum is the cheap way to a third disk only while it can be stored and copied in 5 s. At a billion parameters on twelve nodes, each has 570 MB of sums.
Checkpoints then took half of the disks' time, and [promise 11 was broken](bugs/285-slow-sums-leave-two-copies.md) all the same.

## The third disk

| option | verdict |
| --- | --- |
| checkpoints back to back | An update waits for up to two of them, which fails at some size. Not built |
| the standby fetches the pieces after the receipt | It has 10 s for its share of a whole update, which also fails at some size, and each piece is read once more. Kept only for copies that were missed |
| **three copies as each piece arrives** | The bank waits for the third unless it is late, so nothing is left to copy at the receipt, at any size. It costs half as much again for each byte |

Third copies are used when a node has over 120 MiB of sums, when its disk's measured rate foretells a checkpoint of over 4 s, or when the last one took that long with no node failing.
The first number is just under the memory that keeps a result safe from [rot](bugs/217-rot-just-as-a-round-publishes.md), so every model has one protection or the other.

To start every process with third copies, until it has seen a quick checkpoint, would need no forecast. It would slow every first round, and was not built.
