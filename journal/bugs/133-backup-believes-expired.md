# Bug 133: One node has a backup leave out a result, with no warning

Status: mended.

## How it showed

One node answered a backup's request for a shard of the latest round with `expired`. The backup succeeded, with no warning, and without that round's ciphertext.
A cluster that is restored from it cannot give banks the result that they are to go on from. We showed the backup, and did not restore it.

## The cause

A round can expire between the snapshot and its download, and the backup took one node's word that it had.

## The fix

It leaves the round out only if two nodes say that it has expired. Otherwise it fails as `unavailable`, and the earlier index stays. So does an export.

## The test

`TestOneNodeCannotSpoilTheBackupThatIsAlreadyThere/the_latest_round_has_expired` in `internal/admin/backup`, which failed before.

## What it cost

Two more calls when a round expires during a backup. A node that lies in this way makes that run fail, as it could with other refusals already.

## The attack

An independent check ran two other ways to the same harm.

- If the latest round truly expired while it was copied, a first backup succeeded with no ciphertext at all, and no warning. It now warns of that. The ciphertext is gone by then, and the ledger is still worth saving.
- An export took one node's snapshot. So that node could have it leave out the newest rounds, or all ciphertext. It now takes one on which two nodes agree, as a backup does.

The test has a case for each, and they failed before.

A second check ran an export and a backup on three processes: with all up, with one paused, and with one killed. Each had both rounds with their ciphertext, and no warning. With the paused node each took about 4 s.
By reading, it found no way for one node's snapshot to count twice.
