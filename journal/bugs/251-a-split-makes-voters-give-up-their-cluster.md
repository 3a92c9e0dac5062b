# Bug 251: Voters that were only split give up their cluster, and then need one that is dead

Status: mended.

## How it showed

An [attack on the new cluster after a stop](../attack-on-the-ledger.md) found it by reading. The leader restarts while the link between the other voters is down. It reaches both, and so is ready for a new cluster.
Each of the two then stopped its member. If the restarted one now died, the two waited for it or for an override, although they are a majority and neither had restarted. Nothing was lost.
Five voters that were split two and two did the same.

## The cause

A member left as soon as it did not hear a majority of fellows. But a voter that is silent may be a fellow, and no new cluster could start without it either.

## The fix

A voter that is ready for a new cluster says whom it awaits. A member counts a silent voter as a fellow if that one is awaited too. So it leaves only once it has heard that its own cluster can have no majority.

To count every silent voter as a fellow would need no new field. But a member that has not applied the removal of a dead voter would then stay for ever.

## The tests

`TestTwoVotersThatWereSplitGoOnWithoutOneThatHadRestarted` has three real processes. Without the fix they gave no answer in 90 s, and with it the test takes 10 s. `TestBrokenLink`, in the voters' simulation, failed in its first seed.

## What is left

The ledger still waits while that link is down. In the first release the restarted voter made a quorum with either side.
