# Bug 362: A struck-off operator, reader or holder can be dealt again

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 10).

## The cause

Only banks and nodes were checked.

## The fix

Every member is.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. `dry-runs.txtar`.

## What it cost

Nothing that was noticed.
