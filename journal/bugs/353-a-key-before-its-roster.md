# Bug 353: A restore publishes a lost key before the orders that it was planned for

Status: fixed.

## How it showed

An independent tester of backups found it (backups 8).

## The cause

The key was published before any lost order was repeated.

## The fix

It is published at its place among them.

## The tests

The tester's script passes. `lost-orders.txtar`.

## What it cost

Nothing that was noticed.
