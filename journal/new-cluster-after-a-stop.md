# A new etcd cluster after every comparison of logs

## The problem

A voter that restarts keeps its member in Raft. If its earlier process was only frozen, two processes have one vote. With a quorum, a committed entry stops the earlier one.
With none, nothing can be committed first, and [a round could publish twice](bugs/192-two-processes-with-one-vote.md). That took one bad machine and a partition, so it lay inside the fault model.

## The options

A model searched every run of one round, with three banks and a quorum of two. It was written for a review by a model, and is not in this repository.

| design | two processes of one voter | what it costs |
| --- | --- | --- |
| a new member at each restart | broken: adding one needs the quorum that is missing | three changes of membership a restart |
| voters remember which process compared its log | broken once they restart, and a late claim shuts the only process out ([built](bugs/192-two-processes-with-one-vote.md#the-fix-that-was-not-kept)) | 90 lines |
| banks endorse the ledger after a full stop | broken, even if all of them do | one absent bank stops the rounds |
| an outside witness of each write | holds | a remote write for each receipt, and a single point of failure |
| **a new cluster id at each comparison** | **holds**, in 1.3 million states with three voters, and 9.0 million with five and a bad disk | one more exchange after a full stop |

## The choice

The id is the hash of all the voters' runs, and etcd itself drops the messages of any other cluster. `recovery/clusters.go` has the argument. Nothing new is kept on a disk, so the release's data folders open unchanged.
An override founds a cluster of its own in the same way. The first version kept the fixed id for overrides, and for voters beside an older program. Both were deleted: all nodes stop for this upgrade, and every running member now has an id.

The voters' simulation now runs two processes of one node (`TestTwins`). In the review, 125 seeds of 3,000 lost writes with one id for all clusters, and none with the hash. That fault is now planted, and must be caught.

## What went wrong on the way

- A learner was not part of the id, so two processes both started as that learner. It now waits for a leader.
- Voters waited for a node that had been told to override, while it waited for them to be ready. A node that is ready now drops its override. Only real processes showed this.
- A voter that found another not yet ready began afresh. One dead node without a vote makes each survey of all nodes last its whole timeout, so that took three timeouts, and over 20 s in seed 500022 of `TestDisasters`.
  It now asks only the voters again. At first it did so for twice its own timeout, but a voter that has waited longer has a longer one, and seed 601552 took 19 s. The limit is now twice the longest.

## What it costs

Receipts and closes are untouched. With two of three voters restarted, the review measured a median recovery of 5.2 s in place of 4.2 s, and a worst of seven of 8.5 s in place of 4.7 s, on a shared machine.

Every voter must reach every other for that exchange. By reading: if one of three restarts while the other two cannot reach each other, the ledger now waits until they can. Before, the restarted one joined either.

Under the simulation's storms the ledger stands still more often, since fewer members outlive a loss of the quorum. The 300 seeds of `TestSeeds` acknowledge 31,241 writes, against 39,494 before, though on other draws.
They also come to a leader's snapshot once, and not six times, and 500 new seeds never did. `TestLaggingVoter` now sets that up directly.

One more new seed of `TestDisasters` failed, 507618, before its draws changed. An override took 11 s, and the 9 s that were left drew fewer than the six writes that the check wants. The ledger was running, and nothing was changed for it.
Seed 601834 fails the same check. After the override the simulation's own election timer, which fires at one tick in seven, did not fire for 79 ticks. No seed lost a write.
