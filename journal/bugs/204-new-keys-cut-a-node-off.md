# Bug 204: New private keys cut a node with a read-only kit off the ledger for up to a minute

Status: mended.

## How it showed

An independent tester of the operator's tools found it. Nodes saw their kits read-only, as under our systemd unit. One was given new private keys, and its old key was revoked, as the guide says.
It could not reach the ledger for up to a minute. Done for two nodes of three within that minute, it stopped the ledger. Nothing was lost.

## The cause

With a read-only kit, the ledger's etcd reads the key from the kit, and the certificate from a copy in the data folder. The node refreshed that copy once a minute, and until then the two did not match.

## The fix

The node looks at its certificate four times a second, and refreshes the copy as soon as that has changed. A handshake of the ledger can still fail in that quarter of a second, and is then repeated.

## The tests

`TestTheLedgersCertificateFollowsNewPrivateKeys` fails without the fix. The tester's case passes, with new keys for all three nodes in a row.

## What it cost

Each node makes twelve more calls of `stat` a second.

## The attack

An independent check found no fault. The tester's case passes: three nodes with read-only kits got new keys within 7 s, and all were ready after each. The test fails without the fix.
By reading, the faster loop reads the ledger no more often than before, and a copy that fails, as on a full disk, is tried again only after a minute.
