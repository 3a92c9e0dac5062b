# Bug 349: `audit --model default` passes another model's export

Status: fixed.

## How it showed

An independent tester of backups found it (backups 15).

## The cause

The name was not compared for the first model.

## The fix

It is.

## The tests

The tester's script passes. `whole-backups.txtar`.

## What it cost

Nothing that was noticed.
