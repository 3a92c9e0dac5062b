# The ledger's voters: restarting without trusting the disk

## The problem

Raft assumes that a member remembers what it acknowledged and how it voted. A node whose disk was
restored from a copy, or replaced, does not, and nothing on the disk can tell it so. Suppose a receipt
is committed on voters A and B, and B comes back with yesterday's disk while A is cut off. B and C are
a majority, they elect a leader, and the receipt is gone. We planted exactly that behaviour (start etcd
on whatever log is there), and the fault campaign lost a committed write within 48 faults.

## Options

Only the last was built. The others were rejected on paper, for the reasons given.

| option | why not |
| --- | --- |
| A start counter, on disk and in the ledger | It misses a copy taken during the last run, and cannot be checked when all nodes start cold. |
| Remove the member, add it as a learner, promote it | Sound while a quorum exists, but three membership changes for each restart. With no quorum it needs a forced one-member cluster, in which the ledger is on one disk and two nodes may each think they were chosen. |
| Start etcd but filter its votes | Votes are not the only promise: a member whose term went back would acknowledge a deposed leader. And the leader's record of how far the member had got makes it panic in `commitTo`. |
| **Keep the seat, and mend the log before etcd starts** | Chosen. To Raft the node is just down for a moment. There is no state shared between recovering nodes, so a crash at any step only means starting again. |

## How it works

Every start goes one of two ways. Both end by writing a new data folder and renaming it into place.

**There is a quorum without the node.** It asks the leader to commit an empty entry, and copies the
database as of that entry. The entry was proposed after the node's earlier run ended, so it follows
everything that run acknowledged, and the leader's record of it is not ahead of the copy. A vote that
the node has forgotten can no longer elect anyone: any majority includes a member that holds the new
entry, and refuses a candidate without it. If the earlier run has not ended, [the entry stops it](bugs/192-two-processes-with-one-vote.md).

**There is none.** The node asks every node it knows for its last entry, highest term and membership.
It goes on only when all voters named by the newest log have answered, and none has a leader, which
could still be counting the node's old acknowledgements. It copies the newest log, asks again to check
that no voter restarted in between, takes the highest term with its vote already spent, and starts.
Each node does this alone. All then hold the newest log, and etcd elects one of them as usual.
For a time [four of five](ledger-four-of-five.md) were enough. That lost writes, and [the voters now wait for more](ledger-waits.md).

A new ledger is the same case: `Init` leaves a log of one entry, and the founders compare it. So a disk
that goes back to before its first start cannot found a second ledger, and a first start needs every
founder. A damaged log is an old disk, and a damaged database an empty one; see [ledger-rot.md](ledger-rot.md).

Every node, voter or not, remembers the newest membership it has heard of and where in the log that
was. If that is beyond every voter's log, the voters wait. This keeps nodes that were once the voters
from bringing their old ledger back. A node that loses its seat deletes its log only once that is on disk.

**The override** is for a voter that stays missing when there is no quorum. The operator names those that are gone. The node waits
for all the others, takes the newest log, commits all of it, becomes the only voter and hands out votes again. Terms
and revisions leap, so the missing log is the older and no revision is reused. If a write may be lost, it also
[gives up the rounds in doubt](bugs/06-override-loses-writes.md). An override lets one node commit alone, so the
other voters must first [note it on their disks](bugs/183-a-voter-that-missed-an-override.md).

## Moving votes

The leader makes one change at a time. A voter that works is removed after its replacement has been
added as a learner and promoted. A dead one goes first, and within seconds if its host refuses calls,
because a comparison of logs would wait for it. The leader removes a voter only if it has just heard
from a quorum of the rest. With no spare node it still removes a dead voter, down to two.
Two of two tolerate as much as two of three, and can restart without an
operator. The price is a few seconds to seat the third again when it returns.

That made the ledger fragile, and [a node that is away now keeps its vote](keeping-votes.md).

The leader steps aside if its own fsync takes over 150 ms and five times another's. That rule was
later made more patient; see [overload.md](overload.md#the-ledger).

## Figures

Processes on one shared 32-core machine (load average about 60), two threads each, through TLS proxies.
`go test ./internal/node/voter -run Measure -measure -v` repeats them.

| | median | worst |
| --- | --- | --- |
| first start of four nodes (one run) | 2.2 s | |
| next write after the leader is killed (12 runs) | 2.0 s | 3.8 s |
| paused | 2.0 s | 2.9 s |
| closed | 0.13 s | 0.19 s |
| one of three restarted, until it votes (7 runs) | 0.22 s | 0.23 s |
| with 30 MB in the ledger | 0.68 s | 1.8 s |
| two of three restarted, 30 MB | 4.3 s | 4.8 s |
| all three restarted, 30 MB | 0.80 s | 1.7 s |

Two of three is the slow case because the surviving leader must first notice that it has no quorum.

The election timeout is 1.5 s. With each voter pinned to two cores and running 64 streams of TLS, hashing
and fsync in its own process (635 MB/s in all), there was no election in a minute. A write took 68 ms at
the median and 2.6 s at worst.
No other timeout was measured.

History is kept for 10 s, and 5,000 revisions more up to a minute. With 10,000 values of 3 KB written
and deleted every 5 s, the database was 168 MB after round 5 and 177 MB after round 40, the folder
between 296 and 441 MB, and the heap between 70 and 82 MB. A round's writes took 2.2 to 3.2 s.

The campaign (`TestCampaign`) kills, closes, pauses, cuts off, drains and restores nodes under load, on
3, 4 and 6 nodes, and checks that all answers are linearizable. Three seeds gave 2,460 faults, 508 old or
empty disks and 187,095 answers, with no violation and no operator. They ran before the ambush, the
growing waits (both below) and the early removal of dead voters were added.

## What went wrong

- After taking the leader's snapshot, etcd 3.7.4 does not advance its applied index until the next
  entry. On an idle ledger it then refuses every write as "too many requests", while reads work. One
  test took 66 s instead of 4 in three runs of twelve, until a compaction happened to free it. An idle
  leader then committed an empty entry every second. That went when etcd stopped receiving snapshots itself.
- That also showed a wrong guess in the connection: that a member which answers a linearizable read
  will take a write. It now leaves a member after four failures of one call, whatever the probe says.
- The first campaign was too kind. With a planted bug (compare logs with only a majority) it passed 48
  faults at each size, though the scripted tests failed. It now includes the ambush described at the top,
  and lost a write to that bug at one size of three.
- With the machine at a load average of 400 to 600, a fourth seed and half of the scripted tests missed
  their deadline for recovery. Counting a few keys took over a second, and restarted nodes went on
  timing out on each other's answers after a fixed 2 s. That wait now grows to 8 s. That was not the whole
  cause: see [the ledger under load](ledger-under-load.md).

## Limits

- A write survives as long as one voter that acknowledged it keeps its disk (and, of five, is not the one left out). If all of them lose theirs
  before any has caught up, it is gone, and only a running node that saw it can object.
- If every voter of some earlier membership has an old or empty disk, and they can reach no node that
  knows better, they will start the old ledger.
- With no quorum, one missing voter of three blocks the rest, even two that restarted with perfect disks.
- A restart beside a quorum copies the whole database file, free pages included. At 5 MB/s that would be
  about 35 s for the 177 MB above. The ledger works meanwhile.
- A restarted node learns of revocations from the ledger, so until it has rejoined it believes any node of
  the federation. And etcd goes on reading a revoked voter's messages until its seat is removed. Keep a
  revoked node off its old address.
- A full disk is met with a 64 MB reserve. A writer that takes the reserve too will stop the node.
- A renewed certificate is picked up at the next handshake, but a new authority needs a restart.
