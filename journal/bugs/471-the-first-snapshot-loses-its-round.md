# Bug 471: Round 1 expires though the first snapshot needs it

Status: fixed.

## How it showed

An independent tester of the fixes found it. It was a gap in the fix of bug 317, and took a retention of 1 and a round within about 2 s.

## The cause

While there was no snapshot, a keeper let any round expire, and that stood until its next pass.

## The fix

With no snapshot, it lets only the rounds before the latest expire.

## The tests

The tester's script passes. `TestAQuickRoundDoesNotExpireTheOneThatTheFirstSnapshotNeeds` plays the case in memory, with the keepers' next pass held up.

## What it cost

Nothing that was noticed.
