# Bug 354: One model stops the backups of all

Status: fixed.

## How it showed

An independent tester of backups found it (backups 9).

## The cause

One model's refusal ended the run.

## The fix

The other models are saved. [Bug 338](338-a-backup-lacks-the-model.md) has the one check of what is whole.

## The tests

The tester's script passes. `whole-backups.txtar`.

## What it cost

Nothing that was noticed.
