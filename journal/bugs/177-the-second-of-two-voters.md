# Bug 177: With two voters after an override, one lost disk costs the open round

Status: open.

## How it showed

An independent check found it, on real processes. After an override the ledger had two voters, and the one that had got its vote last lost its disk.
The ledger stopped, and asked for an override with `--first-round`. `--disks-are-current` did not do. That override worked, and published rounds stayed readable. But it gives up the open round, with receipts that the other voter still has.

It showed with one survivor and one new node, and with two nodes left of three. If the third node had been revoked with no override, the same loss needed no operator.

## The cause

A leader counts a new voter only once it has applied the promotion. So while the last change of the voters is a promotion, recovery allows for one voter fewer (`fewestToCommit` in `voter/recovery`).
Of two voters, one lost log then seems enough to hide a write. That is so for the first voter. But the second can never have committed alone, and the summary of a log does not say which is which.

## The fix

None has been tried, for lack of time. The membership could name the voter that was promoted last, and recovery could leave that one out when it counts the lost logs against the smaller majority.
Until then, add a third node soon after an override.

## The tests

`TestTheFirstOfTwoVotersGoesOnWhenTheSecondHasLostItsDisk` shows recovery's decision, and is expected to fail.
