# Bug 03: Four of five voters went on, and lost what the fifth held

Status: mended.

## How it showed

Two voters were down while rounds published, two others then got old disks, and the fifth started over 5 s late. The rounds were lost, and published again with other banks.
Four voters that an override had given up could also start their old ledger again.

## The cause

After a full stop, four voters with disks that looked sound went on without the fifth. They see the same whether or not it has a write that they lack.

## The fix

[That mechanism](../ledger-four-of-five.md) is deleted, with the raising of terms. Every voter must answer, or an operator must override.

## The tests

`TestALateFifthVoterMakesUpForTwoOldDisks`, `TestFourVotersFromBeforeAnOverrideWaitForTheFifth` and `TestFourOfFiveWaitForTheFifth`. `TestOutages` finds the bug when it is put back.
The tests that wanted four to go on now want them to wait, and then to lose nothing once the fifth is back or has been given up.

## What it cost

A voter that stays dead after a power cut needs an override.

## The attack

An independent check read the comparison, and found no path that goes on without a voter of the newest log, but an override. One case had been dropped from the simulation's power cut:
one voter dead, two restarted and two still running. It is back, and on 300 seeds the voters wait. [The changed tests](../checked-tests/voters.md) have a page of their own.
