# Bug 348: A rehearsal fails a backup that restores well

Status: fixed.

## How it showed

An independent tester of backups found it (backups 12).

## The cause

It repeated the lost orders under the backup's key.

## The fix

It lists the orders that need the newer key as not rehearsed.

## The tests

The tester's script passes. CI runs `terms-that-came-back.txtar` in `TestRecovery`.

## What it cost

Nothing that was noticed.
