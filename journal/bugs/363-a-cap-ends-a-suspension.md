# Bug 363: `bank cap` ends a suspension

Status: fixed.

## How it showed

An independent tester of upgrades found it (upgrades 11).

## The cause

The command refused only a name that is not on the roster.

## The fix

It refuses a suspended bank, and names `bank enrol`.

## The tests

The tester's script now stops early, since its dry run gets the refusal too. `dry-runs.txtar` replaces it. It expects both refusals, and that the bank gets no receipt in the next round.

## What it cost

Nothing that was noticed.
