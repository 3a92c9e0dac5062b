# How many pieces to fetch at once

**Since then:** A new replica first copies a [partial sum](partial-sums.md), and fetches only the pieces that came after it.

A lost node's shards go to the least loaded spares, so in a large cluster each spare gets one. A replica fetched, synced and folded one
piece after another, and so used one of the four fetches that its node allows itself. Until it has finished, the shard has two copies.

It now fetches four side by side, from both of the other replicas. The node still makes at most four fetches at a time, since they
compete with the banks, and holds at most eight pieces between a peer and its disk. Before, that was one for each shard.

Seven nodes on one machine, with two threads each, held 100 receipted updates in pieces of 1.6 MB. One node was wiped, and three
replacements fetched 100 pieces each, through relays that delayed every byte between nodes. The time is from the change of placement to
the last fetch. The two versions were timed alternately, three times, at a load average of about 50.

| round trip | one at a time | four at once |
| --- | --- | --- |
| 2 ms | 3.9, 3.8 and 5.2 s | 2.4, 2.3 and 2.1 s |
| 30 ms | 6.3, 6.1 and 7.5 s | 4.7, 4.3 and 4.2 s |

We had expected more than this. A step waits for the slowest of its four and for their fsyncs before the next begins, and all nodes
shared one disk. A sliding window was not built: either time is small beside the 20 s that pass before a node is marked down.
