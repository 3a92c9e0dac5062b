# Bug 436: The status waits for a revoked bank

Status: fixed.

## How it showed

An independent tester of rounds and orders found it (rounds 7).

## The cause

It counted the round's whole roster.

## The fix

It counts the receipts that the round can still come to, as the rules do.

## The tests

The tester's script passed once. CI runs `TestTheStatusDoesNotWaitForARevokedBank`.

## What it cost

Nothing that was noticed.
