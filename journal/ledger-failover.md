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

## Following the round trip

Those times were fixed, so they were long between near sites and short under load. On six rented machines a leader was once 1.2 s late in a rush of downloads, with no fault.

- **Probes are always held** until a tick of 100 ms that all followers share. A death ends the call at once, and all followers miss a paused leader together. The answer is a number, where it was a whole report.
- **The patience is four times the slowest of the last 300 answers**, between 0.2 and 1.5 s. It starts at 0.5 s with each leader. An overdue probe is not cut short at once, since that would cost its connection and measure nothing.
- **It passes only while the follower runs.** It is eight timers in a row (`clock.AfterAwake`), so a stall of the whole machine uses up one of them.
- **A turn is 75 ms and three round trips.** At 125 ms, followers 80 ms apart could stand before the first had won.
- **A voter sends its calls again** when its member has a new leader, without waiting for a probe to show the new term.
- **A node without a vote** leaves its member after twice the time of recent calls, and 0.2 s at least.

The same test as above, on three cores of a very busy machine:

| next write, median and worst of 12 | before | after |
| --- | --- | --- |
| the leader is killed | 0.29 and 0.39 s | 0.14 and 0.30 s |
| paused | 0.74 and 1.03 s | 0.45 and 0.51 s |
| closed in good order | 0.13 and 0.18 s | 0.15 and 0.20 s |

The floor for a pause is the hold, the patience and the first turn, or 0.3 s, and then two and a half round trips. A leader that goes from idle to 0.25 s of silence in one step, to most of its followers, is now replaced where it had 0.6 s.
No probe can tell that from a pause. It costs about as much as the last row.

**Wrong guesses.** The first version kept a leader's times while the follower led in its place. That leader came back with its own pause on record, and the next took 1.64 s. With ten answers needed before the patience fell, a leader of one second's standing still cost 0.68 s.

**Whole rounds.** These are single runs of eight quick rounds with only six banks, on six nodes in three sites 20 ms apart, on the same three busy cores. Signers skipped the last node, and spares stood in.
Healthy rounds added 0.8 to 1.9 s there. The round with the fault added 1.7 s when the leader was paused at the close, 2.3 s when it was killed at the peak, and 2.2 s when its site fell silent at the close. Each run had that one election and no other.

**What stands in the way.** On six machines of two cores, commit 43a2d28a still had one election with no fault, in a rush of downloads. By the logs, the leader's own reads had stalled a second after the publication, and every other node's call had waited 4 s in vain.
A follower then took over by the rule for a very slow leader. So the ledger had really stopped, and more patience would only have made that longer. We did not find whether the leader lacked processor time or room on its link. It should serve fewer downloads, or Raft's messages should go first.
