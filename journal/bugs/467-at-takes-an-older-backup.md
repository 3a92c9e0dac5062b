# Bug 467: `--at` in a plain folder can take an older backup than the last by that time

Status: fixed.

## How it showed

An independent tester of the fixes found it. It came with the fix of bug 340, and takes a run while the cluster is idle.

## The cause

An index that had not changed was written again, and `--at` goes by the files' times.

## The fix

Every run keeps the index that it replaces, even an equal one, under a name with its time. An archive has a catalogue for each run too.
To leave an equal index alone would have mended `--at`, but `--keep` would then delete yesterday's backup of a cluster that had long been idle.

## The tests

The tester's script, and `TestARunThatFindsNothingNewMovesNoBackupsTime`.

## What it cost

One index for each model and idle run, until `--keep` deletes it. The older names in `earlier/` are read as before.
