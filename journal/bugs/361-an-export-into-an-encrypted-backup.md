# Bug 361: An export goes into an encrypted backup's folder, and stops the job

Status: fixed.

## How it showed

An independent tester of backups found it (backups 13).

## The cause

The export looked only for `index.json`.

## The fix

It refuses such a folder.

## The tests

The tester's script passes. CI runs `whole-backups.txtar`.

## What it cost

Nothing that was noticed.
