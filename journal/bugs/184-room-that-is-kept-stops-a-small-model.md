# Bug 184: The room that is kept for one model's sums stops a small model

Status: open.

## How it showed

An independent check of the mend of [bug 174](174-room-for-another-models-sums.md#the-attack) found it on real nodes, and that file has its runs. A large model had filled the disks, and had its quorum.
A small model that needed about 1 MB was refused with 13 MB free, until the large round published. That breaks §M4. Nothing was lost.

## The cause

The large model's pieces leave room for its sums, and for nothing else. Since the mend of bug 174, no other model may use that room.

## The fix

None has been tried, for lack of time. A model's pieces could also leave room for a round of each other model.

The mend of bug 174 was not undone, since that bug was worse: a round that had given receipts might never publish.

## The tests

`TestAModelThatFillsTheDisksAndHasItsQuorumStopsNoOther` in `internal/node/daemon` is expected to fail. It is skipped where a user may not mount a disk.
