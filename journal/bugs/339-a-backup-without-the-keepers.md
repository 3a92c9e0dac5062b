# Bug 339: A backup that cannot reach the keepers succeeds without the model

Status: fixed.

## How it showed

An independent tester of the old leads found it (leads 3).

## The cause

A snapshot that could not be had gave only a warning.

## The fix

[Bug 338](338-a-backup-lacks-the-model.md) has the one check of what is whole.

## The tests

The tester's script passes. `whole-backups.txtar`.

## What it cost

Nothing that was noticed.
