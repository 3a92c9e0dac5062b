# Bug 547: A drain takes a working voter's vote and gives it to nobody

Status: mended.

## How it showed

An independent tester of the operator's tools found it on four nodes, of which the one without a vote had a full disk. The drain of a healthy voter rightly waited, but left the ledger with two voters.
One dead node then stopped the ledger. Nothing was lost.

## The cause

The leader removed a draining voter whenever the rest had a quorum, even if no spare could take its place.

## The fix

A draining voter that works keeps its vote until the ledger has enough without it, or the drain is over. If it leads, it hands that over at once, as before.

## The tests

Two new cases of `TestMoves`, which fail without the fix.

## What it cost

Nothing that was noticed.
