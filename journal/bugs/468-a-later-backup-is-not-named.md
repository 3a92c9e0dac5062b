# Bug 468: A backup that was set aside hides an added model's rounds from the restore

Status: fixed.

## How it showed

An independent tester of the fixes found it. The fix of bug 338 had caused it.

## The cause

The plan compared only the first model's rounds.

## The fix

It compares every model's, and names the later backup.

## The tests

The tester's script passes. CI runs `TestABackupIsLaterIfOnlyAnAddedModelHasMoreRounds`.

## What it cost

Nothing that was noticed.
