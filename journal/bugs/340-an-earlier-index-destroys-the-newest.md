# Bug 340: The manual's way to read an earlier backup destroys the newest

Status: fixed.

## How it showed

An independent tester of backups found it (backups 6).

## The cause

The manual said to copy an earlier index over the present one, which had no other copy.

## The fix

An earlier backup is read where it is, by its path or with `--at`. The latter has [bug 467](467-at-takes-an-older-backup.md).

## The tests

The tester's script passes. `whole-backups.txtar`.

## What it cost

Nothing that was noticed.
