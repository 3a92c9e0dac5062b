# Faults on real processes, without root

The promises are about what a real node does when its machine misbehaves. So faults are done to unmodified
`sealedsumd` processes from outside, and the tests must run for an ordinary user. A workload with only kills and
pauses gets no shim at all, so timed runs pay nothing.

## The network

| option | why not |
| --- | --- |
| iptables, tc, network namespaces | need root, or user namespaces, which many distributions turn off |
| a drop filter on the node's own sockets, through `pidfd_getfd` | real packet loss at no cost, but container runtimes commonly forbid the call |
| **a relay at each advertised address** | chosen; only this one was built |

A cut holds bytes and hang-ups silently, and delivers them when it heals. Late delivery is the nasty case: a request
arrives long after its sender gave up. A relay alone would cut only calls *to* a node, so the kernel is asked (`sock_diag`)
which socket made each connection, and `/proc` which process holds it. The relay for banks exists only if a workload
isolates. A cut works on bytes, not packets: TCP's own back-off after a partition is not reproduced.

## The disk

FUSE needs `/dev/fuse`, which was closed to ordinary users on the development machine. `LD_PRELOAD` does nothing to a
static Go program. A small file system needs a mount. What is left is a seccomp filter that hands a node's writes,
fsyncs and `statfs` to the injector, which lets them go on, delays them or fails them.

A filter cannot tell a file from a socket, and TLS writes one record at a time. So plain writes of up to 17 KiB pass
unseen, and a small file meets its fault at its fsync, as it may on a file system with delayed allocation.

- **Full**: the store can write nothing. The ledger can use blocks that it holds or frees, and no others.
- **Slow**: 5 MB/s, shared in turns of 128 KiB, so the ledger's fsync queues among the pieces. Reads are not slowed.
- **Failed fsync**: the error, and the unsynced bytes of the store's file turn to zeros, as Linux may leave them.
- **Power loss**: each file goes back to its size at its last fsync, and a name in the store goes unless its folder was
  synced. Unsynced writes *inside* a file stay, so etcd's preallocated log loses nothing. That takes a real power cut.
- **Rollback**: every node is paused for a moment before the opening; the ledger is copied and the store hard-linked.

## Hitting the close

The injector asks two nodes for the round's phase every 2 ms, once half a quorum is in, and knows its targets
beforehand. In 20 rounds of 6 small banks, where the close and the first manifest are about 50 ms apart, a pause of all
nodes at `close` landed between the two every time.

## What it found

`workloads/faults/` has each action at each kind of moment and target. Those, and the recovery tests, found nothing.
Random workloads (`TestCampaign`), in which up to four faults meet in a round among misbehaving banks, did.

**A voter that was lost for good made the ledger fragile for 20 s and more.** Restarted voters without a quorum must
compare logs with *every* voter. A missing voter kept its seat until its node was marked down, which waits 20 s because
moving shards is dear. Lose the quorum by restarts in that time, and the cluster waited for an operator. It was never
wrong, but 4 of 60 random workloads hung, and so did "kill one for good; next round, restart all".

| the leader takes a seat away | random workloads that hung |
| --- | --- |
| when the node is marked down | 4 of 60 (the end of that run already had the next change) |
| also after 1.5 s of refused connections | 3 of 105, each with a voter paused or cut off for good |
| also after 3 s of silence, with more than three nodes | of those three, 1: each step of the move waited 2 s for the silent voter |
| and without waiting for it at each step | none of the six that had hung before |

The window is now a few seconds, and cannot be closed: a restarted voter cannot know that its disk is current. Lose one
voter for good and the quorum by restarts at nearly the same moment, and an operator must override.

**Seed 1 of `TestCampaign` meets that limit under the race detector,** on five nodes. No log of its first two stalls survives, and it stalled again in the one run that we then made, at commit 41cf2619.
Node-1 is lost for good in round 1. Node-4 is killed for 8 s in round 3, and is still away when round 4 kills two more. With no spare, node-1 has kept its vote, and the three that restart wait for it or for an operator, as [the manual says](../docs/recovery.md#when-the-ledger-waits) and as their logs said.
Whether the kills overlap depends on how long round 3 takes. So the product kept its promise, and the campaign draws workloads that the fault model lets wait. We left the test as it is.

**The injector's own fault:** bit rot drawn at random hit a node that held no shard of a very small round, and never
fired. It now draws among nodes that hold one. A `leader` without a shard is still reported as not fired.

Once pieces were packed into segments, a test that rots every copy of a piece failed now and then, because the round
published. The first guess was rot that landed in a record's padding. That could happen, and rot now passes over zeros, but
the test failed again. Its three pieces shared a segment, and one changed byte a megabyte hit a different one on each node,
which the cluster rightly repaired. Rot now changes a byte in every 64 KiB.

**A wrong first campaign.** Its faults had no limit, and 9 of 40 workloads failed. One was the rot above and two were the
missing voter. In the other six the faults took every copy of something, or a majority for good. The instructive one: with one of
three voters isolated, both others were rolled back. A receipt that only those two held was gone, no node could know, and
the round published without it. Bench reported it, as the bank's client would: a manifest must hold the bank's own
receipt. The campaign now destroys at most one node's data in a round, and in return excuses no round from publishing.

**What an independent check of these tests found.** With a bug planted so that a node acks a piece whose fsync failed, the
test aimed at just that still passed: the two healthy replicas had the piece anyway. `TestNodeWhoseFsyncFailsSignsNothing`
leaves only one, and fails on that bug. The campaign had also stopped checking that answers stay right when two disks rot at
once, which `TestCampaignBeyondTheLimits` now does. And a restarted node of three said that it was ready before it had its
vote back, so that stopping the next one stopped the ledger. `/readyz` now waits for the vote.
