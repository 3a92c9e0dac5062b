# Bug 356: A migration loses the keys that banks had not picked up

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 5).

## The cause

A backup has no letters, and an older authority has kept none.

## The fix

The authority writes them again for the restore.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. `TestAnAuthorityThatHasKeptNoLettersWritesThemAgain`.

## What it cost

Nothing that was noticed.
