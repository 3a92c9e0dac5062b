# Bug 540: A member that knows only replaced voters holds up a cold start

Status: mended.

## How it showed

[An attack on the ledger](../attack-on-the-ledger.md) had found it by reading. On real processes, a voter was cut off while both the others were replaced. The two new ones then restarted, and waited for it until the run was ended.

## The cause

A member with no leader asked only the voters in its own log whether they were starting a new cluster.

## The fix

It also asks the newest voters that it has heard of.

## The test

`TestAMemberLeavesForVotersThatItsOwnLogDoesNotName`, which hangs without the fix.

## What it cost

Nothing while it has a leader.
