# Bug 44: Five ways back to an expelled bank's key

Status: mended.

## How it showed

One node deleted the orders, opened a finished round again, had a rotation dated far ahead, or invented a model. Or one operator moved an added model to the old key.
Each time a bank uploaded under a key that an expelled bank held.

## The cause

Which key an honest node named rested on round numbers, which any node can forge, and on each model's own list of former keys.

## The fix

One rule, which looks only at the first model's signed orders: after a revocation of a bank or a serial number, a node names only the newest key, or one that came into use after that revocation.
So it does not matter which came first, the revocation or the new key, nor whether the first model ever had the old key. The orders are on each node's disk (bug 1), and `publish` takes
the models' names from them. The older rule of one last round stays for rotations with no revocation.

The open round under the old key can then get no more uploads. `publish` or `revoke` abandons it unless it has its quorum. If they are interrupted, `status` says what to do.
`publish` prints each model's first round under the new key.

## The tests

`lab/liar/expelled_key_routes_test.go` has the five ways, and `TestAKeyThatWasReplacedBeforeARevocationTakesNoMoreUploads`. `membership.txtar` and `models.txtar` follow the guide.

## What it cost

The round under way at an expulsion is lost with its receipts, in every model, unless it has its quorum. The same goes for the first new key after any revocation by serial number.

## The attack

`TestAKeyThatWasReplacedBeforeARevocationTakesNoMoreUploads` was run with the rule switched off, and fails. By reading: two new keys before the first comes into use, a key that the first model never had,
and a revocation repeated after a restore. No way back to the old key was found, other than the rest of [bug 45](45-old-key-after-a-restore.md).
A round under a barred key that has its quorum and waits for more weight is not abandoned by `publish`. After its deadline `status` says to abandon it.
