# Bug 351: After new authorities, key holders read no orders, keep shares and cannot retire a key

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 6).

## The cause

A holder verified the chain from its start, and the first orders were signed under an authority that its kit no longer had.

## The fix

Orders that it has kept are not verified again. It logs one that it cannot verify, with the remedy.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. `TestAHolderGoesOnFromOrdersThatItsKitCanNoLongerVerify`.

## What it cost

Nothing that was noticed.
