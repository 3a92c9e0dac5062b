# Bug 02: One disk from before a restore undid the restore

Status: mended.

## How it showed

A cluster was restored with its original kits, and published round 100. One node then came back with a disk from before. The latest round went back to 2, and the sound ledgers were overwritten.

## The cause

Every ledger began in term 1, so the lost cluster, which had held more elections, had the newer log.

## The fix

The first round is an epoch in the high bits of every term, from the restored ledger's first entry on ([the argument](../ledger-waits.md)). An override cannot climb out of its epoch.
A node refuses to copy from running voters whose ledger is from before its own restore or override. Two ledgers that were restored with one first round have different random origins,
and voters that meet both wait and name the disks.

## The tests

`TestADiskFromBeforeARestoreCatchesUp`, `TestADiskFromBeforeARestoreIsNotTheNewest` and `TestOneDiskFromBeforeARestoreUndoesNothing` use real processes.
`TestEvenTheFirstEntryOfARestoredLedgerOutranksOlderLogs` and `TestAnOverrideWithNoRoomInItsEpochNeedsAFirstRound` cover the edges. `TestDisasters` finds the bug with either the epoch or the origin taken out.

## What it cost

The first round is at most 2^40. The 31st override in one epoch gives up the open round. The ledger's header and the voters' reports have one more field.

## The attack

An independent check read the epoch, the origin and the comparison, for disks from before a restore among voters and non-voters, and for overrides near the end of an epoch. It found no way back.
It ran `TestDisasters` on its 300 usual seeds, with a stricter oracle. It did not run the tests on real processes without the fix.
