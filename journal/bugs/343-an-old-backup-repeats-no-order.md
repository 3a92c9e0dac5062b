# Bug 343: A restore from a backup of 51b61273 repeats no lost order

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 3).

## The cause

The kit kept its orders under the cluster's founding, and the old backup names none.

## The fix

The kit's orders are found for such a backup too.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. `TestOrdersAreLostEvenIfTheBackupNamesNoFounding`.

## What it cost

Nothing that was noticed.
