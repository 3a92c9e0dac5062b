# Bug 283: A node that is joining is taken for the old cluster

Status: mended.

**How it showed.** `TestAnOverrideDoesNotPublishARoundASecondTime` failed once, at 3d6830c1. `round resume` said that the old cluster still answered, and named a node that had just been added to the new one.

**The cause.** Two nodes had the new ledger, and the third had yet to join. So the ledger did not list its address, and it showed no ledger of its own. An old node without a quorum looks the same.

**The fix.** Such a node gets 20 s to show its ledger (`isOfAnother` in `operate/restore.go`). One that shows none is refused as before.

**A second reading** found that this only moved the limit: a node that took over 20 s to join got the same false advice. A node now says whether it has ever been part of a cluster, and one that has not is passed over at once.
The wait stays, for the moments between its first log and its first answer. It lets no old node through, since that must then show this very restore.

**The test** is `TestAJoiningNodeIsNotTakenForTheOldCluster`, which forces both cases.
