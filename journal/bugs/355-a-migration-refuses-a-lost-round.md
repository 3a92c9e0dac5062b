# Bug 355: `migrate kit` refuses every bank that saw a round which a restore lost

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 4).

## The cause

It wanted a manifest for every result that a bank had.

## The fix

It passes over the rounds that a signed resume gave up.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. CI runs `TestAFederationThatWasRestoredIsMigrated`.

## What it cost

Nothing that was noticed.
