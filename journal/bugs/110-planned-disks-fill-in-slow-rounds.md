# Bug 110: With one of three nodes dead and slow rounds, disks of the planned size can still fill

Status: open.

## How it showed

`TestRoundsOutlastTheRetentionOnRealDisksOfThePlannedSizeWithANodeDead` failed once in three runs, with the race detector on overloaded cores, where a round took about 10 s.
Both disks were full for a moment in round 12, and for three minutes in round 13, which never published. The test has 2 MB in place of the plan's fixed 1.5 GB.

## The cause

Not found. A guess: a slow round stores several partial sums, and a round that cannot retire keeps more of them than the one that `plan` counts.

## The fix

None has been tried.

## The tests

That test shows it only now and then, so it cannot be marked as expected to fail.

## The cost

None yet.

## The attack

Not attacked yet.
