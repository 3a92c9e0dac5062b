# Bug 350: After a restore, an expelled bank can be enrolled again, and reads new rounds

Status: fixed.

## How it showed

An independent tester of the old leads found it (leads 8; 252).

## The cause

A bank that came and went after the backup was not revoked by the restore, and its key stayed in use.

## The fix

The restore revokes it too. The authority confirms nothing while a name that it has struck off may hold the newest key.

## The tests

The tester's script passes. `lost-orders.txtar`.

## What it cost

Nothing that was noticed.
