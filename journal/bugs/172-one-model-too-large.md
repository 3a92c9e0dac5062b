# Bug 172: A model that is too large for the disks makes every node unfit

Status: mended.

## How it showed

An independent tester of the nodes suspected it from the code. On three real nodes with 20 MB each, one bank tried to submit to an added model of three million parameters.
The nodes then said that their disks were full, and were marked down, although they had room for the first model.

## The cause

A node tells a full disk from a model that has used up its part. It made that test after taking off the room for the model's own sums, which here was more than the whole disk.

## The fix

One was tried, and undone. It made the test go by the room that the disk really has, so that the large model got `overloaded` and the node stayed fit.

The second fix does the same, and also moves that model's shards. The node names itself in the round's record as *cramped* (`rules/cramped.go`), and in that round alone it is replaced as if it were down.
If fewer than three nodes have room, nothing moves, and the model's banks are told that the disk has no room for its sums. A model that has only used up its quota keeps its shards, as before.

## The tests

`TestAModelThatIsTooLargeForTheDisksStopsNoOther` in `internal/node/daemon` now passes, and so does the test of bug 178. They are skipped where a user may not mount a disk.

## What it cost

Each round is placed afresh, so a cramped node refuses a piece in every round before its shards move.

## The attack

The second fix has had no independent check. One found that the first fix let two nearly full disks of five stop the rounds for good, which is [bug 178](178-nearly-full-nodes-keep-their-shards.md).
It also ran this bug without the fix, on three nodes and on five. All the nodes said that they were not ready, but the small model's rounds published, even while a bank of the large model kept trying.
