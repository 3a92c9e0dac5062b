# Bug 172: A model that is too large for the disks makes every node unfit

Status: mended.

## How it showed

An independent tester of the nodes suspected it from the code. On three real nodes with 20 MB each, one bank tried to submit to an added model of three million parameters.
The nodes then said that their disks were full, and were marked down, although they had room for the first model.

## The cause

A node tells a full disk from a model that has used up its part. It made that test after taking off the room for the model's own sums, which here was more than the whole disk.

## The fix

The test goes by the room that the disk really has. The large model gets `overloaded`, and the node stays fit.

## The tests

`TestAModelThatIsTooLargeForTheDisksStopsNoOther` in `internal/node/daemon` fails without the fix. It is skipped where a user may not mount a disk.

## What it cost

With several models, a node that has over 4 MB free but no room for one model's sums is no longer marked down, so that model's shards do not move off it.

## The attack

Not yet attacked.
