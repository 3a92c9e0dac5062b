# Bug 210: A node waits for signatures that no node has

Status: mended.

## How it showed

An independent check of [bug 206's fix](206-signatures-of-a-record-that-is-put-back.md#the-attack) found it on six real nodes, in two runs of two. It cut half of a round's signatures from a backup, restored from that, and later emptied one node's disk.
That node stayed "not finished", so the status did not say that a disk could be removed, and it named no loss. By reading, that lasts until the round expires. With all of the signatures cut, the status named the loss and nothing waited.

## The cause

A node takes a file of signatures only if it has all the group's banks. But it called the file lost only if no node had any of them. Some, but not all, was neither.

## The fix

The signatures are lost if all the nodes have answered, and what they have between them does not make the file (`blobs/lost.go`). The rules about silent nodes and damaged answers are as they were.

## The test

`TestNobodyWaitsForSignaturesThatNoNodeHas` in `client` runs in memory, and fails without the fix. The check's case passes too.

## What it cost

The signatures that are left of such a round are not copied to a node that has none, so drains may lose them. The round fails an audit with or without them, and the status names the loss.

## The attack

Not yet made.
