# Bug 124: An export overwrites the index of a backup that it cannot read

Status: mended.

## How it showed

`export` refuses a folder that holds a backup. But if the backup was of another version, or its index was damaged, the export succeeded and replaced that index.
The index is a backup's only copy of its ledger and its orders, and an export keeps no earlier one. So the backup could no longer be restored, by its own version either.

## The cause

Any failure to read the index passed for a folder without one.

## The fix

An export writes only to a folder that has no index, or one that it can read and that is an export's. `backup` did so already.

## The test

`TestBackup/an_export_leaves_alone_an_index_that_it_cannot_read` in `internal/admin/backup`, which failed before.

## What it cost

An export of another version, or with a damaged index, cannot be brought up to date. Export to a new folder.

## The attack

An independent check changed one letter in the name of the index's field `ledger`. The index then passed for an export's, and was replaced. An export now also refuses an index with a field that it does not know.
The same test has that case, which failed before.

A second check ran three exports into one folder, with an order in the index. None was refused for the index of the one before. By reading, it found no other single change that makes a backup's index pass for an export's.
