# Bug 342: A delayed command gives its order again, and undoes a later confirmed one

Status: fixed.

## How it showed

An independent tester of rounds and orders found it (rounds 1).

## The cause

A command signed its order afresh at each node.

## The fix

It signs once, and sends that same order to every witness.

## The tests

The tester's script passes. `TestADelayedCommandUndoesNoLaterOrder`.

## What it cost

Nothing that was noticed.
