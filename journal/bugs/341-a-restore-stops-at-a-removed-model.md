# Bug 341: After `model remove`, no restore ends, and other models' lost orders are dropped

Status: fixed.

## How it showed

An independent tester of backups found it (backups 2; upgrades 2).

## The cause

The kit kept a removed model's orders. Reading that model failed, which ended the repetition of all.

## The fix

The restore goes on past any order or model that fails, and accounts for every order. The attack on this fix found [bug 466](466-a-repeated-restore-undoes-an-order.md).

## The tests

The tester's script passes. `lost-orders.txtar`.

## What it cost

Nothing that was noticed.
