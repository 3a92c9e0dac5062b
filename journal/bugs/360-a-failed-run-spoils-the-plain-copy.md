# Bug 360: A failed run spoils the plain copy in the state folder

Status: fixed.

## How it showed

An independent tester of backups found it (backups 14).

## The cause

Staging deleted the indexes first.

## The fix

They stay until they are replaced.

## The tests

The tester's script passes. CI runs "a failed run leaves the staged copy" in `TestBackup`.

## What it cost

Nothing that was noticed.
