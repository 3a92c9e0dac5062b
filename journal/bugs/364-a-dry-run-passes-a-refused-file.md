# Bug 364: `publish --dry-run` passes files that `publish` refuses

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 9).

## The cause

The dry run ended before the checks.

## The fix

It runs them, at the nodes too.

## The tests

The tester's script passes, once it takes protocol 16 for the current one. `dry-runs.txtar`.

## What it cost

Nothing that was noticed.
