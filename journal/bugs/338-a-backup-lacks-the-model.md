# Bug 338: A backup after a new shape lacks the model, says nothing, and replaces the good one

Status: fixed.

## How it showed

An independent tester of backups found it (backups 3; differences 12).

## The cause

The check asked only whether the rounds since the snapshot had their sums. A new tensor's first values are in no round.

## The fix

One function, in `snapshot`, decides whether a snapshot and some rounds lead to the model, also across a new shape or a restore. The backup, the audit, the rehearsal and the restore share one verdict. A backup that lacks anything saves the rest, names what is missing and exits non-zero.

## The tests

The tester's script passes. `whole-backups.txtar`.

## What it cost

While an old manifest is lost everywhere, every backup fails and nothing is pruned ([469](469-a-lost-manifest-ends-pruning.md)).
