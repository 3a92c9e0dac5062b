# An orderly download

## The problem

With the low bits in place, 10,000 banks on 40 virtual machines waited 5.9 s for 5 MB each. A node sent about 400 MB/s once it was busy, so the bytes
needed 3.3 s and the publication 0.5 s. The nodes' counters showed where the rest went: they took over a second to reach full speed, and ended in a long tail.
Each bank opened a connection for each of its nine shards, and some banks got their manifest 3.6 s after the close, behind the others' handshakes.

A model with paced links had suggested three causes: banks give up on nodes that are only busy, nodes fetch the result behind the banks, and replicas get unequal shares.

## What was tried

[download-rush.toml](../workloads/download-rush.toml) has all 10,000 banks download and only 600 upload, so that a round takes seconds. It ran on 40 nodes and 64 generators with 2 cores each, 30 ms apart,
with the variants one after another on the same machines. Each figure is the p99 added wait of one round, in seconds.

| | one connection to a node | a free node takes the next shard | banks connect early | nodes fetch before the manifest | 5 MB | 10 MB |
| --- | --- | --- | --- | --- | --- | --- |
| as before | | | | | 5.91, 5.91 | 10.73 |
| | | | | yes | 6.52, 6.30, 6.28 | 10.23 |
| | yes | | yes | | 5.33, 5.68, 4.87 | 8.43 |
| | yes | yes | yes | | 5.04, 4.88, 4.70 | 8.60 |
| | yes | yes | | yes | 5.24, 4.77, 5.04 | 8.81 |
| all four | yes | yes | yes | yes | 4.98, 4.84, 4.66 | 8.62 |

**Fewer connections are most of the gain.** A bank in a crowd now keeps to one connection to each of its nodes. A bank among few others still opens twelve, since only that fills its link.
With three connections it also matters who serves the next shard, so it goes to whichever node has just finished, the standby included. A faster node then serves more, and a stopped
one is asked only once. That was worth about 0.4 s, which three rounds can barely show.

**The other two did not pay, and are gone.** They are in d9949c0. Taking either out changed the mean by 0.2 s or less. The combination that we kept ran later, when the hosts were busier. It had 6.1 and 6.0 s for 5 MB, and 8.8 to 10.7 s for 10 MB,
where 69fb31e, timed alternately, had 10.6 to 13.7 s. [docs/performance.md](../docs/performance.md) has it on the whole workloads too.

**Banks did not need more patience.** They downloaded 1 to 3% more than they needed in every variant, so we left the rule for late requests alone, and a slow node is left as quickly as before.

## What we got wrong

The paced model said that only all three of its remedies together would work, and did not show the cost of handshakes, which on real machines was the largest.

Our first version of connecting early made things worse: 6.12 and 5.36 s. A bank also connects when a round is overdue, to find a stopped node, and with groups every round is
"overdue" by that rule. So 10,000 banks shook hands just while the nodes were adding up the result, and publishing took 1.2 s in place of 0.5.

The generators' cores were full during the rush as well, so some of what remains is theirs.

## Twelve nodes and no groups

Without groups a bank's nodes are all of them, so each of the 300 banks of `slow-machines.toml` opened twelve connections. On one machine a connection costs the generator three files, because it passes through
a fault's relay. That makes 10,800, and about a second into the download the generator had all of its 20,000. We take the others to be the pings that a silent call sends on a second connection, and requests that were moved.

| option | verdict |
| --- | --- |
| A narrower window over all the nodes | Not built. A bank would still meet most of them, one after another, and a stopped one perhaps only at the end. |
| No ping while a handshake is under way | Not built. It changes how every call finds a stopped node, and leaves the twelve handshakes. |
| **Half of the nodes, with one connection each** | Chosen. Every second node of the ring has every shard between them, and all six are asked from the start. Half of the banks take each half. |

It applies to a near bank in a crowd, on twelve nodes or more. From 23 nodes on, a bank's window is twelve as before.

Each row ran on a virtual machine with 8 cores, which the nodes and the generator filled during the download. So the waits compare the two builds, and say little about separate machines.
The builds alternated, and all runs passed their checks. The later runs of the new build also have [fewer wake-ups](wake-ups.md).

| | cae3117 | with 5308ad5 |
| --- | --- | --- |
| `slow-machines.toml`: the generator's most files | 20,000 | 10,691; 12,711 |
| its p99 added wait in the worst round, s | 13.1 | 7.2, 6.3 |
| the same with rounds a quarter as long: most files | 20,000 in all three runs | 13,751; 12,993; 18,037 |
| its p99 added wait in the worst round, s | 16.4, 13.3, 14.6 | 10.3, 10.2, 10.7 |
| 300 banks, 2 million parameters and no relays: p99 added wait, s | 3.6, 3.3, 3.8 | 2.7, 2.7, 2.4 |
| with a node paused at the close | 4.6, 5.2, 4.8 | 4.0, 4.2, 3.2 |
| with a node paused at the publication | 5.1, 4.2, 4.6 | 3.1, 3.0, 2.3 |

No bank of the new build waited for a socket, but one short run came close.

## The cache

Banks could be told to ask an ordinary HTTP cache before the nodes. It had never been measured. We put nginx, as the guide configured it, on each of the same 40 machines, and gave each an equal share of
the banks. The waits were 5.06, 5.29 and 5.42 s, and 10.22 s for 10 MB, when some banks gave up on it and fell back to the nodes. So a machine serves no more banks as a cache than as a node, and as a
node it also takes uploads.

A content delivery network with far more machines would still be faster, and we could not measure one. But the cache needed a port with no authentication, and let a revoked bank go on reading. With the wait at half its
target, we removed it. b9bbc6a is a commit that still has it.
