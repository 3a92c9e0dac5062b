# Bug 176: With key holders, a lost manifest stops every later round

Status: mended.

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

Not yet attacked.
