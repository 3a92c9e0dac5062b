# Bug 101: A node with a read-only kit loses its renewal with its disk

Status: open.

## How it showed

An independent check found it in the guide to credentials, as a warning. The shipped units make a node's kit read-only, so the node keeps a renewed certificate in its data folder.
If that disk is lost after the dealt certificate has expired, the node does not start. Promise 10 says that a node with an empty disk catches up.

## The cause

The ledger has the node's letter, but no node takes a connection from an expired certificate. The units give a node no other folder that it can write.

## What is left

All of it: no mend was built. Nothing is lost and no answer is wrong. The node exits, and says to give the authority's last file to `sealedsum join accept`, which brings it back.
A mend needs either a second disk for the renewal, or a route that a caller with an expired certificate may use. That would be the first call that a node takes without a valid one.

## The test

`TestANodeWithAReadOnlyKitCatchesUpFromAnEmptyDisk` in `internal/node/daemon` is expected to fail.

## The attack

Not attacked yet.
