# Bug 79: A bank's full disk costs it the round, even after it is freed

Status: mended.

## How it showed

After eight tries on a full disk, nodes refused the bank for the rest of the round.

## The cause

Each try sent pieces of a new encryption before its file failed, and nodes take only eight encryptions.

## The fix

Once an encryption has been wasted, the next is on the disk before any of it is sent.

## The tests

In `cmd/sealedsum/testdata/keys-and-plans`, `a-full-disk-costs-no-round`, which needs strace.

## What it cost

After such a failure or a kill, encrypting and uploading do not overlap in that round.

## The attack

Only the upload's order of steps was read, and nothing was run. Nothing was found.
