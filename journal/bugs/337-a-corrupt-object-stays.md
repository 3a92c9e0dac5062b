# Bug 337: One corrupt bit spoils every later encrypted backup, and `--keep` deletes the last good one

Status: fixed.

## How it showed

An independent tester of backups found it (backups 1).

## The cause

An object counted as intact if its size and time were unchanged, and every later catalogue named it.

## The fix

An object's name has the hash of its stored bytes. Each run reads every object back, and writes a corrupt one again. `--keep` deletes nothing until then.

## The tests

The tester's script passes. `TestACorruptObjectIsWrittenAgain` and `TestNothingIsPrunedForABackupThatCannotBeReadBack`.

## What it cost

Each run reads the whole backup, and the first one writes it again. That was not timed.
