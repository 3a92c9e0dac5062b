# Bug 480: A checkpoint takes the room of an update

Status: fixed.

CI found it. `TestAModelThatFillsTheDisksAndHasItsQuorumStopsNoOther` got two receipts on disks that have room for three, so its round could never have had its quorum.

## The cause

A node keeps room for two partial sums of each shard, and went on keeping all of it after it had written one. [Bug 184](184-room-that-is-kept-stops-a-small-model.md) mended that for other models, but not for the model's own pieces.
So one update fewer fitted after a checkpoint than before it. The test's three banks used to be done before the first checkpoint. Now the first waits for the dead node to be marked down, and the checkpoint sometimes wins.

Reading found a second way. A bank that took up an upload again was asked for the room of a whole update, though its pieces were on the disk.

## The fix

One function says what room the sums still need, for the model itself and for the others. It leaves out the sums that are on the disk, except for one with three signers, which [may have to stay](16-revocation-voids-partial-sums.md) beside two more.
An upload that begins again needs room only for the pieces that the node lacks.

## The tests

`TestAsManyPiecesFitAfterACheckpointAsBeforeIt` and `TestAnUploadThatWasCutShortNeedsRoomOnlyForTheRest`.

## The cost

On a disk that is nearly full, each check of a piece goes through the node's shards.
