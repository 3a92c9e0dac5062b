# Replacing a dead leader quickly

## The problem

When the ledger's leader was killed or paused, the next write took 2 s, and up to 3.8. At a round's close every bank waits
for that. Nearly all of it was Raft's election timeout of 1.5 to 3 s.

## Options

| option | why |
| --- | --- |
| Shorten the timeout to half a second | Not tried. etcd sends heartbeats from the loop that syncs its log, and we had seen syncs of [100 to 750 ms](overload.md#the-ledger) on saturated nodes. It would hold elections exactly when it is busiest. |
| Force an election, as a handover does | Not tried. That skips Raft's pre-vote, so one follower with a bad link could depose a sound leader. |
| **Ask the leader's process, which needs no disk** | Chosen. Raft's timeout stays, for a leader whose disk stops. |

Each follower asks the leader for its report eight times a second. When a leader that was answering refuses, or is silent
for half a second, the follower tells Raft to forget it, and then stands for election in its turn. Pre-vote still applies,
so nothing changes unless a majority has lost the leader and hears no heartbeat either.

A node's connection now probes its member four times a second instead of twice, and tries the others after half a second
of silence instead of one. Under load that wait grows back to a second. An idle node [asks less often](idle-nodes.md).

## Figures

Three voters and a client, on one shared 32-core machine. `go test ./internal/node/voter -run Measure -measure -v` repeats them.

| next write, median and worst of 12 | before | after |
| --- | --- | --- |
| the leader is killed | 1.95 and 2.61 s | 0.26 and 0.33 s |
| paused | 2.13 and 2.70 s | 0.80 and 0.81 s |
| closed in good order | 0.11 and 0.16 s | 0.16 and 0.21 s |

With each voter on two cores that also moved over 400 MB/s through TLS, hashing and fsync, there was no election in a
minute: three runs before and four after, timed alternately. The median write took 7 to 46 ms before and 4 to 64 ms after,
which says more about the crowded machine than about the change.
