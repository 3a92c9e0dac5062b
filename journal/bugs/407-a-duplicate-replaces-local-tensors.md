# Bug 407: A refused duplicate replaces the local tensors

Status: partly fixed.

## How it showed

An independent tester of model files found it (files 14). Two programs on one kit submitted to one round. The slower one was refused, and a fetch then had its local tensors.

## The cause

A duplicate's local tensors are kept if none are, since a crash may have come just after the receipt. That was decided before the upload.

## The fix

It is decided afterwards, under a lock.

One case is left. If a submit is killed once its update counts, and is repeated with a changed file, the local tensors are those of the changed file. A fix would keep them beside the spool, under its nonce. There was no time for that.

## The tests

The tester's script passes. `TestASlowerDuplicateLeavesTheLocalTensorsThatGotTheReceipt`. `TestARepeatWithAChangedFileLeavesTheLocalTensorsThatCount` is expected to fail.

## What it cost

Nothing that was noticed.
