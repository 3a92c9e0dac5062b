# Large rounds

**The problem.** A partial sum is the cheap way to a third disk only while it can be stored and copied in 5 s. At a billion parameters on twelve nodes, each has 570 MB of sums.
Checkpoints then took half of the disks' time, and [promise 11 was broken](bugs/285-slow-sums-leave-two-copies.md) all the same.

## The third disk

| option | verdict |
| --- | --- |
| checkpoints back to back | An update waits for up to two of them, which fails at some size. Not built |
| the standby fetches the pieces after the receipt | It has 10 s for its share of a whole update, which also fails at some size, and each piece is read once more. Kept only for copies that were missed |
| **three copies as each piece arrives** | The bank waits for the third unless it is late, so nothing is left to copy at the receipt, at any size. It costs half as much again for each byte |

Third copies are used when a node has over 120 MiB of sums, when its disk's measured rate foretells a checkpoint of over 4 s, or when the last one took that long for three receipts or fewer, with no node failing.
The first number is just under the memory that keeps a result safe from [rot](bugs/217-rot-just-as-a-round-publishes.md), so every model has one protection or the other.

To start every process with third copies, until it has seen a quick checkpoint, would need no forecast. It would slow every first round, and was not built.

A small round whose checkpoint was late at first fetched all its uncovered pieces too. On a saturated disk that was 1,700 pieces, and receipts fell from 350 to 50 MB/s. It now fetches those of three receipts at most.

At first any late checkpoint began third copies. With 10,000 banks on 15 saturated machines, checkpoints took 4 to 7 s, and the copies then kept them slow, at 1.4 to 1.9 copies a byte.
A busy round now begins its checkpoints earlier instead, by as much as they are late.

In a group with one saturated node, the standbys took over from it, fetched 2.2 GB of pieces from that very node, and by the code would stand down whenever it had copied a sum. The close took 9.6 s.
A standby now asks the replica that is furthest ahead, and stays until the slow one signs before it. The slow one cannot just take its peer's sum, since two nodes must each make it.

## The close

With the pieces on three disks, a checkpoint only frees their room. It now comes after eight receipts, or after 5 s for each 120 MiB of a node's sums.

The least that can follow the last receipt is to read that update's pieces on two replicas, add them, and write the sum on two disks. At a billion on twelve nodes that is 345 MB read and as much written on each, or about 1 s.

| option | verdict |
| --- | --- |
| **keep running sums packed** | [Turned down before](sums-on-disk.md), since memory still grows. But a factor of four is what lets a billion stay in the memory of twelve nodes. A checkpoint also needs no copy |
| **add several packed fields as one word**, where there is a common mask | To unpack, add and pack was 8% of a node's time. This takes about 0.2 ns a value with AVX-512, as packing alone does. With AVX2 it takes 0.8, and in plain Go 2.4, on the same busy machine (`BenchmarkRecoders`) |
| **link the result's sum to the last partial sum** | The second file was no protection against rot that strikes a whole disk. The third replica's pieces are |
| **store the aggregate as a recipe** | Shrinking a sum costs less than hashing it. With the link, each disk writes a result once instead of three times, and retains half as much |
| **the standby copies the last sum after the downloads** | It has the pieces meanwhile. It waits for at most a second for each 50 MB |
| **a bank gets all three acks** | With two, a kill made 12 banks ask for acks again, which took up to 17 s |
| read pieces and sums through the page cache | On one machine it would save most reads. But separate nodes are short of processor time, not of disk, and it adds a copy. Not built |
| do not hash a piece that is read back | It would save about 3%, and leave rot to a fingerprint that may have only 16 bits. Not built |

A recipe is the 7 bytes `shrink\n`, the sum's hash and the total weight as 8 big-endian bytes, under the aggregate's name. The simulation's disk has no links, so it plays third copies but no recipes.
Tests of whole nodes do, and so did the workloads `bitrot`, `wipe`, `rollback`, `disk-full` and `groups`, which passed on a build in which every round was large.

## What it gave

Two banks of differences, with three nodes on one machine and one disk. Old and new were timed alternately. "Before" is 357c6af6, which has only two copies.

| | before | after |
| --- | --- | --- |
| a billion, at da04c2e0: close to publication, s | 15.5, 11.0, 15.8 | 9.7, 9.6, 8.3 |
| added wait, s | 23.7, 18.8, 22.7 | **25.3, 23.1, 22.6** |
| a node's peak memory, MB | 1,271, 1,288, 1,247 | 624, 617, 620 |
| written to the disk, GB | 26.5 | 18.3 |
| 200 million, at 6c98358e, on a busy machine: close to publication, s | 2.4, 2.0, 3.6 | 1.0, 1.1, 1.6 |
| added wait, s | 4.0, 5.1, 5.1 | 2.7, 2.7, 3.0 |
| a node's peak memory, MB | 1,098, 1,127, 1,075 | 592, 537, 618 |

**At a billion the first version gained no time**, because the download grew from 4 s to 9. The standby's copies ran beside it, and a bank could have only 8 MB under way at a node, which caused some 1,500 refusals.
The later version changes both, and has the packed addition. The three were not timed apart.

`billion.toml` ran on twelve two-core machines at 8ba74e7d, also before those changes and the third ack. The close took 1.5 s, a node 1.17 GB and a round 200 s. But the added wait was 30.8 s, and 22.5 s with the kill, against a target of 15.
The wrong guess was that the close would be the hard part. All the rest was late uploads: with three copies the nodes spend 14 core-seconds on a GB, mostly in TLS and TCP.
