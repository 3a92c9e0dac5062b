# Bug 346: The audit, the rehearsal and the restore pass a backup that lacks the model

Status: fixed.

## How it showed

An independent tester of backups found it (backups 4).

## The cause

None of the three asked whether the backup has the model.

## The fix

[Bug 338](338-a-backup-lacks-the-model.md) has the one check of what is whole.

## The tests

The tester's script passes. `whole-backups.txtar`.

## What it cost

Nothing that was noticed.
