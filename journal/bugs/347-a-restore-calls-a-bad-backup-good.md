# Bug 347: A restore says "passed its audit" of a backup that fails it, and omits a saved round

Status: fixed.

## How it showed

An independent tester of backups found it (backups 10).

## The cause

The sentence was fixed, and the audit's findings were dropped.

## The fix

The plan gives the verdict, and names the last whole backup. [Bug 338](338-a-backup-lacks-the-model.md) has the one check of what is whole.

## The tests

The tester's script now stops early, since the backup that it makes rightly fails. `lost-files.txtar` in `TestRecovery` replaces it. That goes on past the failure, reads the plan, and restores the lost round from the backup that the plan names.

## What it cost

Nothing that was noticed.
