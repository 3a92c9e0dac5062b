# Bug 176: With key holders, a lost manifest stops every later round

Status: partly fixed.

## How it showed

An independent check found it, on real processes. It deleted every copy of the latest round's manifest, and one bank of that round stayed away.
Every submit to the next round then failed as `unavailable`, though the banks had fetched the round. Without key holders the rounds went on. They also did if every bank of the round came back.

## The cause

With key holders a bank signs the hash of the previous manifest, and always asked the nodes for it. They can make a lost one again only from the receipts of all its banks ([bug 15](15-result-lost-though-banks-could-mend-it.md)).

## The fix

If no node gives it within 4 s, a bank that has fetched that round uses its own copy, which has passed every check (`previousManifest` in `client/belief.go`). It still asks first, since that shows a fork, and brings the nodes its receipt.

## The tests

`TestRoundsWithKeyHoldersGoOnFromAManifestThatOnlyBanksHave` fails without the fix. The case that showed the bug passes on real processes.

## What it cost

Nothing while the nodes have the manifest. A bank that has not fetched the lost round still waits for it, since it has nothing to sign. If too few have, all the round's banks must call, or an operator must restore.

## The attack

An independent check found no way to make a bank name a wrong base, or to get one update into two sums. On real processes, with every copy of the manifests deleted:

- The case that showed the bug passed. Each submit took about 4 s longer.
- An update that was trained from an older round got `stale`, whether or not its bank had fetched the newer one.
- After a restore, values that had gone to a lost round got `terms`. New values made a right sum.

By reading, the copy gives a lying node nothing new, since that node could always have sent the bank the same manifest. The copy is held against the restores and the bank's chain as before.
If the nodes have forked and are slow too, the bank does not learn of the fork in this call, but it signs only the hash that it has fetched itself. No fork and no lying node was run.

It found one new fault, in a test with the nodes in one process. **If the nodes answered `overloaded` for those 4 s, the submit failed**, however long its caller would have waited (§B1). The bank now uses its own copy then too.
`TestASubmitWithKeyHoldersOutlastsNodesTooBusyForThePreviousManifest` failed before that. A second independent check saw that test fail without the change and pass with it.
By reading, it gives a lying node nothing new, since that node could already answer `unavailable`. It was not run on real processes.
