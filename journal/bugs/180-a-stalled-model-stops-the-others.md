# Bug 180: A model that fills the disks and lacks its quorum stops the others

Status: mended.

## How it showed

An independent check of the fix for [bug 174](174-room-for-another-models-sums.md) found it. On three real nodes with 26 MB each, a large model's round got four of the eight receipts that it needed, and then had no more room.
A small model then got no receipt at all, although 13 MB were free and its round needed about 1 MB. Without that fix it published twelve rounds.

## The cause

That fix kept room for the sums of any round that had a receipt, even if that round could never close.

## The fix

Nodes keep that room only for a round that is closed, or has its quorum and waits for no more weight. That is enough, since a node takes no piece unless it has room for that round's sums.

## The tests

`TestAModelThatFillsTheDisksAndLacksItsQuorumStopsNoOther` in `internal/node/daemon` fails without the fix. It is skipped where a user may not mount a disk. The test of bug 174 still passes.

## What it cost

On disks that are too small for both, a round that lacks its quorum may lose the room for its remaining uploads to another model, as it could before.
With groups, a node may learn of the quorum a few seconds late, and keeps no room meanwhile.

## The attack

An independent check saw the test fail without the fix, and pass 16 times with it. A round that has its quorum still stops the other models on full disks: see [the attack on bug 174](174-room-for-another-models-sums.md#the-attack).
Groups, key holders and rounds that wait for more weight were not tried.
