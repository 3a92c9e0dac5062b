# Bug 151: One flipped bit in a backup's index passes the audit, and spoils the restored cluster

Status: mended.

## How it showed

An independent tester of the operator's tools found it, by flipping single bits in `index.json`. The audit and the restore passed. Depending on the bit, the restored cluster called its retained rounds `expired`,
or published no round and said that its ledger had been forged.

## The cause

Every other file of a backup is covered by a hash or a signature. The ledger in the index was only compared with the manifests and the orders, and only in some fields ([bug 35](35-audit-passes-spoilt-backups.md)).

## The fix

The index begins with a checksum of the rest of its bytes, and nothing reads an index that does not match it. The error points to the earlier indexes, which a backup keeps.
That replaces the check for unknown fields. The checksum is against rot: whoever can write the file can also write a checksum.

## The tests

`TestBackup` in `internal/admin/backup` flips one bit in each byte of an index in turn ("no bit of the index can flip unnoticed"). It fails without the fix.
Two lines of `restore.txtar` edit an index, and now fail at its checksum. So `TestBackup` makes the same two edits under a right checksum.

## What it cost

The backup's format is now 5. An index cannot be edited by hand, and a flipped bit that would have done no harm now makes it useless too. An earlier index or another copy must then serve.

## The attack

Not yet attacked.
