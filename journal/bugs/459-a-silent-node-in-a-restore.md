# Bug 459: A restore leaves out a silent node without saying so

Status: fixed.

## How it showed

It was known from reading (K52).

## The cause

The plan listed only the nodes in the kit and those that answered.

## The fix

It names each silent node that the backup or the kit's notes know of.

## The tests

`lost-orders.txtar`.

## What it cost

Nothing that was noticed.
