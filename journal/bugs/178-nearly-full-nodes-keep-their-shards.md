# Bug 178: With several models, nearly full nodes keep their shards, and the rounds stop

Status: mended.

## How it showed

An independent check of the fix for [bug 172](172-one-model-too-large.md) found it. Five real nodes had two models, and two of their disks had room for one and a half updates.
No upload got a receipt. Every node said that it was ready, and the status said only that the round needed more receipts. With one model, or without that fix, the shards moved and the rounds went on.

## The cause

That fix took a disk with room for the pieces, but not for their sums, for a model's used-up quota. The node then stayed fit, and shards move only off a node that is unfit.

## The fix

That fix is undone, since it did more harm than its bug.

## The tests

`TestShardsMoveOffNearlyFullDisksThoughThereAreSeveralModels` in `internal/node/daemon` fails with that fix. It is skipped where a user may not mount a disk.

## What it cost

Bug 172 is open again.

## The attack

An independent check saw the test fail without the fix, and pass 16 times with it. It then let a large model fill the disks of three, four and five real nodes, killed one node (of five, also two),
and closed that model's round. The round published each time, and a small model went on, as they did before the fixes of bugs 172 and 174.

One lead is left, from reading the code: a node that refuses a model for its quota has always stayed fit, so that model's shards do not move off it either.
