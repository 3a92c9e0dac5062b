# Bug 365: After a migration, `deal --add` of a node fails

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 8).

## The cause

Every `*/*/federation.json` was taken for a kit.

## The fix

Only the folders of the roles are.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. `TestAMigrationMissesNoModelAndLeavesAFolderThatCanDeal`.

## What it cost

Nothing that was noticed.
