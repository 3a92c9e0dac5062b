# Bug 332: One failed read makes a bank delete its base

Status: fixed.

## How it showed

An independent tester of the old leads found it (leads 10).

## The cause

A failed read counted as damage.

## The fix

Only a file that is too short, or fails its check, does.

## The tests

The tester's script passes. `TestAStateThatCannotBeReadIsNotDeleted`.

## What it cost

A file that stays unreadable must be moved away by hand.
