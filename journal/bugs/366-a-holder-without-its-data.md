# Bug 366: A key holder with an empty disk cannot be migrated

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 12).

## The cause

The migration renamed a folder that need not exist.

## The fix

It passes over a missing one.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. CI runs `TestAMigrationMissesNoModelAndLeavesAFolderThatCanDeal`.

## What it cost

Nothing that was noticed.
