# Bug 333: An unreadable note lets `fetch` delete the base in use

Status: fixed.

## How it showed

An independent tester of the old leads found it (leads 11).

## The cause

A note that could not be read counted as absent.

## The fix

Nothing is pruned then.

## The tests

The tester's script passes. `TestNoStateIsDeletedWhileANoteOfItsUseCannotBeRead`.

## What it cost

Nothing that was noticed.
