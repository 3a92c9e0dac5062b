# Bug 359: A killed backup leaves a folder with two times in it

Status: fixed.

## How it showed

An independent tester of backups found it (backups 11).

## The cause

Nothing tied the models' indexes together.

## The fix

The first model's index is written last, and names the others by their hashes.

## The tests

The tester's script passes. `whole-backups.txtar`.

## What it cost

Nothing that was noticed.
