# Bug 344: `migrate` drops a model that was added after the backup

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 1).

## The cause

The migration looked only at the models that the backup has.

## The fix

It lists a node's and a bank's models, and refuses a backup that lacks one with published rounds.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. `TestAMigrationMissesNoModelAndLeavesAFolderThatCanDeal`.

## What it cost

Nothing that was noticed.
