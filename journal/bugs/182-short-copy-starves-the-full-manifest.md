# Bug 182: A bank's short copy keeps a lost manifest from being made again

Status: mended.

## How it showed

An independent check of a mend of [bug 15](15-result-lost-though-banks-could-mend-it.md) found it on real processes, with no liar. Three rounds published, and then every disk lost its manifests.
All four banks of round 1 fetched it, and no node had its full manifest afterwards. So the round could not be audited. With the programs from before that mend, all three nodes had it again.

## The cause

Only the receipts of all a round's banks make its full manifest again. A bank that has deleted its ciphertext shows its receipt only when it is refused the manifest.
Once one bank had shown its short copy, the nodes served that, and refused nobody.

## The fix

A node that has only a short copy refuses each bank of the round once, which makes that bank show its receipt. The bank's next call is served, whether or not it has shown one (`AskForReceipt` in `blobs/shown.go`).
A bank whose one attempt to show it fails is not asked again by that node, until the node restarts.

## The tests

`TestABanksCopyDoesNotKeepTheFullManifestFromBeingMadeAgain` fails without the fix. The case on real processes passes with it.

## What it cost

While a round has no full manifest, each of its banks makes up to two more calls to each node.

## The attack

An independent check saw the test fail without the fix, and found no fault on real processes. With every disk's manifests deleted:

- The case that showed the bug passed. With six nodes in two groups, each fetch took under a second, and all six had the full manifest again.
- A bank that had lost its state, and so its receipt, still fetched the right average, and the next round published. The full manifest then stayed lost.
- With key holders and a spoilt record, all the banks fetched the round, and the next one published.

By reading, a bank that shows its copy again does not make a node refuse the others again, since a node that can serve a copy takes no other.
