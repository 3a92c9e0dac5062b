# A disk that hangs

**Since then:** A disk that hangs only on reads [is noticed too](slow-nodes.md#smaller-decisions), and so is [one that hangs for some files](bugs/503-a-disk-hangs-for-one-file.md). A node is marked down after 10 s.

## The problem

A disk can stop without an error: a lost network volume, a controller that resets for ever. The node's process lives and answered its
health check, so it kept its shards, which then had two working replicas, and its vote. A test that holds every write and fsync of one
node of four waited three minutes in vain for its shards to move.

The opposite mistake is worse. If busy disks pass for hung ones, shards move, and the copying makes every disk busier.

## Options

| option | why not |
| --- | --- |
| a limit on the age of the oldest write | Sixteen pieces that share a 5 MB/s disk honestly take 6 s each, and copies from peers come on top. It also misses an idle node. Not built. |
| a small probe with a timeout | The probe queues behind the same pieces. Not built. |
| **a probe, whose clock every finished write sets back** | Chosen. A busy disk is always finishing something. |

The store syncs one byte every 2 s. After 10 s in which neither that nor any other write has ended, the node calls itself unfit, and its
neighbours mark it down after the usual 20 s more. One finished write starts all of that again. A node whose own disk is silent
marks nobody, so storage that stalls under all nodes at once moves nothing.

A voter already timed an fsync every second. Once that has taken 10 s it stops answering its peers' questions, and loses its seat like any silent voter.

## Figures

In `TestNodeWhoseDiskHangsIsReplacedAndComesBack`, with 3 s in the place of the 20, the vote moved 12 s after the disk stopped and the node
was marked down after 13 s. Then 40 banks sent 20 MB each at once to six nodes whose disks all ran at 5 MB/s. The round took 88 s,
and no node was marked and no vote moved. Nor did any with one such disk.

## What went wrong

At first a hung voter went on answering, with a flag that the leader heeded. That failed when the leader's own disk hung. It never learnt
that it had been deposed, and told the spare node that it led; the spare kept trying to copy the log from it, and was never seated.

The run with one slow disk had a p99 round time of 21.7 s, though it published after 6.5 s. A replica that lacked a result fetched it for
a bank, and then stored it before it answered; on a hung disk it never answered. It now waits 250 ms for the disk at most. Three more runs
had a p99 of 5.0, 5.2 and 6.9 s, each within a second of publication.

## Limits

Only writes are probed. A disk that hangs for some files only, or only for reads, is not marked down; peers that fetch from it ask it last.
