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

An independent check ran two cases of the tester's script again, and the audit refused both. It then emptied, halved and changed the index of a backup and of its added model. The audit and a further backup refused each, and left the file alone.
An earlier index, copied over the first model's alone, passed the audit and took a further backup. A cluster that was restored from it gave the right averages, and went on in both models.

One flaw is left. If the bit that flips is in the format's number, the index is refused as another release's, and the message does not point to the earlier indexes.
