# Bug 172: A model that is too large for the disks makes every node unfit

Status: open.

## How it showed

An independent tester of the nodes suspected it from the code. On three real nodes with 20 MB each, one bank tried to submit to an added model of three million parameters.
The nodes then said that their disks were full, and were marked down, although they had room for the first model.

## The cause

A node tells a full disk from a model that has used up its part. It made that test after taking off the room for the model's own sums, which here was more than the whole disk.

## The fix

One was tried, and undone. It made the test go by the room that the disk really has, so that the large model got `overloaded` and the node stayed fit.
A true fix must move one model's shards off a node that stays fit for the others.

## The tests

`TestAModelThatIsTooLargeForTheDisksStopsNoOther` in `internal/node/daemon` is expected to fail. It is skipped where a user may not mount a disk.

## What it cost

Nothing, now that the fix is undone.

## The attack

An independent check found that the fix let two nearly full disks of five stop the rounds for good, which is [bug 178](178-nearly-full-nodes-keep-their-shards.md).
It also ran this bug without the fix, on three nodes and on five. All the nodes said that they were not ready, but the small model's rounds published, even while a bank of the large model kept trying.
