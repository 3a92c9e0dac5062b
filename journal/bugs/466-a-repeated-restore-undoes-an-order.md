# Bug 466: A repeated restore undoes an order that was given while it waited

Status: fixed.

## How it showed

An independent tester of the fixes found it. The fix of bug 341 had caused it. A suspended bank got a receipt.

## The cause

The second run gave again all that followed the order which had been given by hand.

## The fix

A lost order is left, and named, if it sets anything that an operator has set since the restore.

## The tests

The tester's script passes. `lost-orders.txtar`.

## What it cost

Nothing that was noticed.
