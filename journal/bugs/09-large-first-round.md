# Bug 09: A large first round stops the restored cluster for good

Status: mended.

## How it showed

After a restore with a date as the first round, one round published, and then no node answered.

## The cause

The list of the manifests that a node keeps visited every number up to the latest round, at every health check.

## The fix

It passes a gap in one step. We read the other loops over round numbers in the nodes, the banks, the backup and the Python package, and none counts through a gap.
The first round also ranks a restored ledger above older disks, so one above 2^40 is refused before anything is changed.

## The tests

`TestARestoreMaySkipAsManyRoundsAsItLikes` restores at 2^40, and then publishes, retires, fetches, backs up, audits and drains. `TestAnOverrideDoesNotPublishARoundASecondTime` overrides at 2^39.
`TestRoundNumbersThatARestoreSkippedCostNothing` is the quick one.

## The cost

The highest first round is 2^40, where it was 2^48. A cluster that was restored there cannot be restored again.

## The attack

An independent check took the one-step pass out, and `TestRoundNumbersThatARestoreSkippedCostNothing` failed. It read how the gap is recorded after a restore, an override and both in turn, and found no skipped numbers outside it.
It did not read the other loops again.
