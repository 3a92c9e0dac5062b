# Bug 407: A refused duplicate replaces the local tensors

Status: fixed.

## How it showed

An independent tester of model files found it (files 14). Two programs on one kit submitted to one round. The slower one was refused, and a fetch then had its local tensors.

## The cause

A duplicate's local tensors are kept if none are, since a crash may have come just after the receipt. That was decided before the upload.

## The fix

It is decided afterwards, under a lock.

That left one case: a submit was killed once its update counted, and was repeated with a changed file. So the local part is now on the disk, under its upload's nonce, before the claim is signed.
A receipt or a manifest with that nonce makes it the kept one. A fetch after such a kill therefore needs no second submit. A duplicate's own tensors are kept only if the state folder has nothing of that update.

## The tests

The tester's script passes. `TestASlowerDuplicateLeavesTheLocalTensorsThatGotTheReceipt`, `TestARepeatWithAChangedFileLeavesTheLocalTensorsThatCount` and `TestADraftThatDoesNotCountReplacesNothing`.

## What it cost

The local part is synced before the claim, and no longer after the receipt. Each signed upload that fails leaves a copy of it, until a later receipt or fetch.

## The attack

The slower of two programs got an error about its draft, which the quicker had deleted, and not `duplicate`. That is mended, in the first test.
