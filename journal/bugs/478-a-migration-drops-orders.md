# Bug 478: `migrate` drops the orders that were given after the backup

Status: fixed.

## How it showed

It was found by reading, beside [bug 344](344-a-migration-drops-a-model.md). A revocation with no later round would have been lost in silence.

## The cause

The migration compared only a node's rounds and models with the backup.

## The fix

It also looks for later orders in the node's database, and then asks for a backup from the data folders. It does not read the write-ahead log, or an existing etcd.

## The tests

`TestAMigrationMissesNoOrder`.

## What it cost

A backup from before a model was added is now refused even with `--without-model`, since it lacks that order.
