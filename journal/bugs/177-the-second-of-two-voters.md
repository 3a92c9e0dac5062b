# Bug 177: With two voters after an override, one lost disk costs the open round

Status: fixed.

## How it showed

An independent check found it, on real processes. After an override the ledger had two voters, and the one that had got its vote last lost its disk.
The ledger stopped, and asked for an override with `--first-round`. `--disks-are-current` did not do. That override worked, and published rounds stayed readable. But it gives up the open round, with receipts that the other voter still has.

It showed with one survivor and one new node, and with two nodes left of three. If the third node had been revoked with no override, the same loss needed no operator.

## The cause

A leader counts a new voter only once it has applied the promotion. So while the last change of the voters is a promotion, recovery allows for one voter fewer (`FewestToCommit` in `voter/recovery`).
Of two voters, one lost log then seems enough to hide a write. That is so for the first voter. But the second can never have committed alone, and the summary of a log does not say which is which.

## The fix that was undone

The membership and the summary of a log were made to name the voter that was promoted last. If that one alone of two was lost, `--disks-are-current` was enough, since the first had acknowledged every write.
On real processes the open round then published with the receipt from before the loss. The ledger still stopped for an operator, and the loss of the first voter's disk still needed `--first-round`.

Going on with no operator was not built. An old copy of the first voter's disk, beside an empty second, looks the same as a current one.

## The attack

An independent check found that the first voter need not have every write: the second may have carried out an override that the first missed. With the fix a round then published twice, in two runs of two.
Without it, that case asks for `--first-round` and waits. That is [bug 183](183-a-voter-that-missed-an-override.md).

A round that publishes twice is worse than an open round that an operator knowingly gives up, so the fix was undone. Add a third node soon after an override.

A second check confirmed that recovery's code is just as it was before the fix, and reran the cases of bug 183.

## Why it takes an operator

Take two voters a and b, and two runs:

- b loses its disk. a has every write, and should go on.
- b overrides with `--gone a` and a first round, publishes with a new node, and both lose their disks. Then a turns up. It must not go on.

In both, a has the same disk, and hears the same empty b. We took that to show that there is no fix. But the operator can tell the two apart,
and since bug 183, `--disks-are-current` says that no disk was named as gone before. An override that a only missed is in its announcements.

## The fix

Once a leader has applied the promotion of a second voter, it writes both ids to the key `sealedsum/pair`. Whatever it committed alone comes before that write.
So if a database has the write, either voter has every committed entry, and `--disks-are-current` is enough when one is lost. That flag no longer needs `--gone`.

## Before that write

A disk that was lost between the override and that write still cost the open round. [`--missed-nothing`](../third-log.md) now keeps it, whichever of the two is lost.
`TestTheFirstVoterGoesOnIfTheSecondLosesItsDiskAtOnce` and `TestTheSecondVoterGoesOnIfTheFirstLosesItsDiskAtOnce` test that, on the state machine only.

## The tests

`TestOneOfTwoVotersGoesOnWhenTheOtherHasLostItsDisk` replaces two expected failures, whose logs lacked the new write. `one-of-three-is-gone.txtar` has real processes.
`TestNorDoesOneOfTwoVotersThatAPromotionHasMade` is the case that failed with the first fix.

## What it cost

One write after each override, and one optional field in the ledger's header.

## The attack on this fix

An independent tester of the fixes wiped either voter of a pair, three times in a row, and also recovered without `--gone`. Every receipt was kept.
