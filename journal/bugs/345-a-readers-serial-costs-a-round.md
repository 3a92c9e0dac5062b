# Bug 345: Revoking a reader's serial number abandons the open round with its receipts

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 7; 44). Revoking a reader's serial number abandons the open round with its receipts. The dry run does not say so.

## The cause

Every serial number was taken for a bank's, and the dry run left that step out.

## The fix

The order carries the certificate that shows a number to be no bank's, if the cluster has seen it. The dry run names each round that would be abandoned.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. `dry-runs.txtar`.

## What it cost

Nothing that was noticed.
