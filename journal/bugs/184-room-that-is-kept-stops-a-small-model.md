# Bug 184: The room that is kept for one model's sums stops a small model

Status: partly mended.

## How it showed

An independent check of the mend of [bug 174](174-room-for-another-models-sums.md#the-attack) found it on real nodes, and that file has its runs. A large model had filled the disks, and had its quorum.
A small model that needed about 1 MB was refused with 13 MB free, until the large round published. That breaks §M4. Nothing was lost.

## The cause

The large model's pieces did leave room for its sums and for the small model's next round. But it then wrote its partial sums, 3.5 MB in the test, and the node went on keeping room for all 13.3 MB of its sums.
So the partial sums counted twice, and that used up the small model's room.

## The fix

The room that a node keeps from other models no longer includes the partial sums that it has on its disk and in use. It still includes one more partial sum of each shard, and the results.

Holding simultaneous uploads to the quota was tried first. It changed nothing in three runs, and was dropped.

## The tests

`TestAModelThatFillsTheDisksAndHasItsQuorumStopsNoOther` in `internal/node/daemon` fails without the fix. The test of bug 174 still passes. Both are skipped where a user may not mount a disk.

The first of these was read by somebody who did not write it. It failed for this bug and no other reason. But it would also have taken a late deletion of the last round's pieces for the bug, so it now waits for that between rounds.
It does not check that the large round can still publish. The test of bug 174 does.

The three cases of the independent check were run again, once each. In the first, both models now publish. The other two are as they were: see below.
Two more runs killed a node, of three and of five, and then closed the large round. Both models published.

## What it cost

A round on full disks has less slack for its sums. It has as much as when a single model fills the disks before its first partial sum.

## What is left

Pieces [are now deleted within seconds](../covered-pieces.md), so a model no longer keeps the disks full while three replicas work. The room that is kept for another model also includes
the results that it has yet to retain, up to an equal part of the disk. `TestAModelThatFillsTheDisksLeavesRoomForAnothersRetainedResults` passes.

While a model has filled the disks, its round has its quorum, and its pieces cannot be deleted, another can still be refused. The last two cases were not run again:

- With one node of three dead throughout, that test's small model was refused in its second round. Its retained rounds need more than an equal part of the disk.
- If a node dies, the others take on its shards and keep room for their sums too. With one node of five dead, the small model got no receipt until the large round had published.
- Damaged partial sums still count twice. With all copies damaged, the small model was refused in its fourth round.

The mend of bug 174 was not undone, since that bug was worse: a round that had given receipts might never publish.

## The attack

An independent check looked for a round that the smaller room keeps from publishing. On three real nodes, one model filled the disks and had its quorum, and another published until it was refused.
Then a node was killed, in two runs, or all were restarted, or all were restarted with every partial sum damaged. The first model's round published with the right average in all four.
Another check did the same on six nodes in two groups (a restart of all, one with damaged partial sums, and a dead node), and on three nodes with four key holders (a restart of all, and a dead node).
The first model's round published with the right average in all five. The other model was refused in its sixth round with groups, and in its second or third with key holders, which is the part that is left.
[The changed test](../checked-tests/records-starts-and-room.md) was checked too.
