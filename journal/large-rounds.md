# Large rounds

**The problem.** A partial sum is the cheap way to a third disk only while it can be stored and copied in 5 s. At a billion parameters on twelve nodes, each has 570 MB of sums.
Checkpoints then took half of the disks' time, and [promise 11 was broken](bugs/285-slow-sums-leave-two-copies.md) all the same.

Since then, only far larger rounds [push every third copy](#third-copies-as-sums-after-all).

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

## Third copies as sums after all

A later round of a billion parameters on twelve machines [added 94 s](where-the-time-goes.md#a-billion-parameters-on-twelve-nodes-commit-17798ccf). We fitted each machine's processor time to its counters, in steps of 4 s.
A GB that came in cost 4.1 to 5.9 core-seconds, one that went out 3.0 to 4.4, and one that was read back 0.7 to 1.7. One node was far off, and is left out.

| for each uploaded byte | bytes | core-seconds for a GB | now |
| --- | --: | --: | --- |
| the third copy, sent and received | 1.0 | 8.6 | A sum every 24 s or eight entries carries it, in about 0.15 |
| two replicas read their pieces back | 2.0 | 2.0 | They use the cache and the machine's spare memory, as in any round |
| each download reads and shrinks a sum | 1.1 | 1.1 | Aggregates stay in spare memory |
| sums, and pieces that moved, are read | 0.4 | 0.4 | Running sums may stay in spare memory too |

**So the reading back was a wrong lead, and the third copy was the cost.** Its reason had gone: a receipt now waits for the third disk, so no promise depends on how soon a sum comes.
A large round therefore pushes only while few banks send, like any other. The price is that a receipt can wait 24 s for its checkpoint. A bank gives up after a minute without progress, so a *huge* round, with over 960 MiB of sums on a node, still pushes.

That also lets shares follow speed. A standby that took every piece had 0.8 of the work, so five of that run's eight records of speeds moved nothing. It now has 0.15.

| option | verdict |
| --- | --- |
| Fold on arrival | A checkpoint needs exactly its entries, so the pieces of about 15 uploads that are half done would be read back and subtracted. That is as much as it saves. Not built |
| Cache every piece | At a billion that takes 2.6 GB on a node, and each buffer serves about four pieces. In a virtual machine the first touch costs about four reads, so a first round only breaks even (*estimated*) |
| Send a slow node's later pieces to another, and leave it the earlier ones | Two nodes must each add up all of a shard's pieces, so the new replica needs those too. It fetches only the ones after the last checkpoint |

**An upload follows a move.** A bank used the placement that it got at its start, so for 41 s or more it went on sending to the slow node, and the new replica fetched those pieces.
The answer to a piece now says how new the placement is, and the bank asks another node for it.

**A lagging node no longer fills the window.** An upload of 100 pieces or more passes over those whose replica has twice its part of the window.
In a test on a fake clock, a node that stands still for 15 s made an upload take 1.26 times what its link needs, and now takes under 1.05. It gains nothing if the same node is slow throughout.

Commits c4827ed2 and 2a29c524 ran alternately on an idle machine of 32 cores with one disk. The second has the sums, the spare memory and [the first round's speeds](shares-by-speed.md#the-first-round), and neither change to the bank. They were not timed apart.
The workload was `billion.toml` with 250 million parameters, 20 banks within 14 s, and `cores = [0.4, 0.8, 0.8]`, which is too little for either.

| | before | after |
| --- | --- | --- |
| added wait, s | out of time, 43.7, 38.1 | **24.1, 33.2, 27.1** |
| receipt wait, slowest, s | 40.7, 39.1 | 22.1, 27.5, 26.3 |
| GB written, for 10.3 uploaded | 40.7, 40.7 | 30.3, 31.1, 31.1 |
| GB read from the disk | 13.1, 9.9 | 8.7, 11.5, 9.2 |
| nodes' core-seconds | 231, 193 | **265, 303, 255** |
| a node's peak memory, MB | 1,165, 1,122 | 1,429, 1,526, 1,414 |

**The nodes used more processor time, for fewer bytes.** In a profile of a like round, 45% of it was the copy into buffers, which is where fresh memory is first touched. More uploads end within 20 s now, so more pieces are cached,
and in so short a round each buffer serves little more than one. We think that this is the cause, and did not run it with the cache off.

### On twelve machines again

Commit fcee6866 was on the way to 2a29c524. It had the sums and the spare memory, and neither change to the bank. Plain TCP cost these machines 3 to 6 core-seconds a GB, and two lost half their time to their hosts. Each row is one round, and the earlier figures are from other machines.

| | last receipt, s | added wait: typical; slowest, s | upload, typical, s | between nodes; written; read |
| --- | --: | --: | --: | --: |
| healthy, before | 222 | 93.8; 93.9 | 92 | 2.26; 3.54; 3.54 |
| healthy | 201 | 72.0; 108.8 | 56 | 1.85; 3.25; 2.78 |
| with a kill, before | 227 | 99.8; 100.3 | | 2.32; 3.53; 4.00 |
| with a kill | 174 | 43.8; 44.5 | 53 | 1.66; 3.01; 2.69 |

**The target of 15 s is still missed.** The slowest downloads of the healthy round were at a generator that lost 60% to its host. For 90 s of each round nearly all the nodes were under 25% idle, so their processors are now the limit, and no longer one node.
But 1.7 bytes went between them, where the second copy and the sums need 1.2. The rest is mostly what new replicas fetched, we think: the first round's shards moved six times, twice when nearly all bytes had been sent.
In the second, the node that had been killed got a share when the last uploads were ending, and fetched 6.6 GB in the last 30 s before the close.

The rule had counted entries, which in such a round lag the bytes by a minute. So a large round's shards now stay once a quarter of its banks are in and fewer than 24 are left.

Commit ad2d0d03 has that rule and both changes to the bank. On twelve other machines, of which one lost half its time, its healthy round **published after 166.6 s**, against 203 s and 225 s above. With 39 s for the download, that is an added wait of about 36 s (*estimated*).
For each uploaded byte, 1.37 went between nodes, 2.74 were written and 1.72 read, the download included. A generator's process was killed before the second round, so the run has no report: its sums were not checked, and no kill was played.

**What stands in the way.** For a minute at the peak most nodes were 5 to 25% idle, with their shares in step with their speeds. So the twelve carry less than the 730 MB/s that the banks offer, and the uploads end about 20 s late.
The last 15 s or so go to the last uploads, a checkpoint, its copy and the results, one after another. The results could be made while the standby copies the last sum.

### The wait for the checkpoint is not the bottleneck

In [the last run](where-the-time-goes.md#a-billion-parameters-again) a bank typically waited 18 s after its last byte, for the checkpoint that is its third copy. We looked for a small change that shortens that, and made none.
The added wait runs from the ideal close at 131 s, and only the last bank's receipt is on that path. A checkpoint already begins at once when all banks are in.

| part of the slowest added wait | seconds |
| --- | --: |
| The last upload ended at 166.8 s. That bank had stood at a door for 34 s, and nine in ten had ended by 138.5 s | 36 |
| Its checkpoint, its receipt and the publication | 6 |
| The slowest download took 55 s where a link needs 39 s, at a starved generator | 16 |

**So the bottleneck is the door, which held a bank back while the nodes were idle for a third of their time.** We did not trace why it did. Without that wait and the starved generator, the round would have added about 13 s (*estimated*).

| option | verdict, by argument |
| --- | --- |
| Checkpoints 12 s apart, in place of 24 | A typical receipt comes about 6 s sooner, and the added wait is no shorter. Each further checkpoint writes 6.8 GB and sends 2.3 GB beside the uploads, which are on the path |
| Push the third copy again | The receipt comes at once, but on other machines such a round [closed 50 s later](#on-twelve-machines-again) |
