# Bug 177: With two voters after an override, one lost disk costs the open round

Status: partly mended.

## How it showed

An independent check found it, on real processes. After an override the ledger had two voters, and the one that had got its vote last lost its disk.
The ledger stopped, and asked for an override with `--first-round`. `--disks-are-current` did not do. That override worked, and published rounds stayed readable. But it gives up the open round, with receipts that the other voter still has.

It showed with one survivor and one new node, and with two nodes left of three. If the third node had been revoked with no override, the same loss needed no operator.

## The cause

A leader counts a new voter only once it has applied the promotion. So while the last change of the voters is a promotion, recovery allows for one voter fewer (`fewestToCommit` in `voter/recovery`).
Of two voters, one lost log then seems enough to hide a write. That is so for the first voter. But the second can never have committed alone, and the summary of a log did not say which is which.

## The fix

The membership and the summary of a log now name the voter that was promoted last (`Promoted`). If there are two voters, and that one alone is silent or has lost its log,
an override with `--gone` and `--disks-are-current` goes ahead and keeps every receipt. `/readyz` offers that. If a removal is under way, or it is not known who was promoted, nothing has changed.

Call the first voter a and the second b. A leader counts either a alone, or a and b. Any other set of voters would need a further change, which a would have had to take first.
So, unless b has carried out an override since ([bug 183](183-a-voter-that-missed-an-override.md)), a has acknowledged every committed write, and the newest log has them all unless a's disk has gone back. That is just what `--disks-are-current` vouches for, here as with one voter of three gone.

But for bug 183, no old or behind disk passes for current that did not before, unless the operator's word is false:

- The ledger waits in exactly the same cases, and for the same nodes. Only `inDoubt` has changed, which decides what flag an override needs.
- `restsOnDisks` is always true in this case, so an override with only `--gone` still does nothing.
- If a's log is empty, damaged or of an earlier epoch, or any node remembers a later commit, the override still needs `--first-round`.
- The rule against two overrides at once (`lostMajority`) counts as it did.

Going on with no operator was considered, and not built. An old copy of a's disk beside an empty b looks the same as a current one, and the ledger would go back.
Nor is it enough that a has run all along: it may have been paused through an override on b, whose disk was then lost.

## What is left

If the first voter loses its disk, the override still needs `--first-round`, however long ago the promotion was. `TestTheSecondOfTwoVotersGoesOnWhenTheFirstHasLostItsDisk` shows that, and is expected to fail.
And either loss stops the ledger until an operator acts, whereas two voters that were left by a removal go on by themselves.

## The tests

`TestTheFirstOfTwoVotersGoesOnWhenTheSecondHasLostItsDisk` shows recovery's decision, and failed before the fix.
`TestTwoVotersWaitUnlessTheFirstIsVouchedFor` has two cases in which the override acts, and seven in which the ledger must still wait.

Both cases that showed the bug were run again by hand, on real processes. The ledger stopped, `--disks-are-current` brought it back, and the open round published with the receipt from before the loss.
With only `--gone` it went on waiting. `TestSeeds` and `TestDisasters` pass 1,000 seeds each, but no simulated disaster aims at this case.

## What it cost

One more number in the ledger's header and in the voters' reports. The loss of that disk still stops the ledger until an operator acts, so add a third node soon after an override.

## The attack

An independent check ran these cases on real processes:

- The second voter's disk was emptied, in both ways that first showed the bug, and in a third case that voter was gone for good. Each time the open round published with the receipt from before the loss.
- The first voter's disk was emptied. In another case a third voter was promoted, and two of the three were lost. Both times `--disks-are-current` did nothing, as is safe.
- The second voter carried out an override that the first missed, and was lost later. A round then published twice. That is [bug 183](183-a-voter-that-missed-an-override.md), which this fix has made possible in one more kind of cluster.

It only read how `Promoted` follows promotions and removals that are under way, snapshots and copies, and found no fault there. Both new tests fail without the change to `compare.go`.
It changed the status to partly mended. See also [the changed tests](../checked-tests/two-voters.md).
