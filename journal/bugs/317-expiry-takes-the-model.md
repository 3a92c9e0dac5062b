# Bug 317: expiry deletes the rounds that the snapshot needs

Status: fixed.

Three independent testers found it, of backups, of differences and of leads (backups 5, differences 4, leads 1 and 2). After `--expire-now`, or at each publication with a retention of 1,
a bank with no state could not fetch the latest round, and a backup lacked the model.

**Cause.** Expiry went by a round's age alone. It relied on banks to renew the snapshot at half of the retention.

**Fix.** Each keeper hears from the others which snapshot they hold, and lets a round expire only if it lies before all of them (`keeper.neededFrom`, `rules.Sparing`). A node that does not know lets none expire.
`snapshot.Course.Check` is the one test of whether a snapshot and some rounds lead to the model. It knows of added tensors and of restores, so the keepers now ask for a snapshot after each.

| option | why not |
| --- | --- |
| Refuse the order, and a retention of 1 | Keepers that are too full for a renewal lose the model in the same way |
| Record the snapshot in the ledger | It would be a new format, and a record says less than a disk that has just answered |
| Always wait for three keepers | On three nodes with one dead, no round retires, so every round's pieces would stay until the disks were full. Two sound copies do there, as for the sums |

If every node says that it has no snapshot at all, rounds expire as usual.

**Tests.** `TestNoRoundExpiresWhileTheSnapshotNeedsIt` and `TestWhetherASnapshotAndSomeRoundsLeadToTheModel`.

**Cost.** Expiry comes up to two passes of 2 s later. While a keeper that is up cannot renew its snapshot, rounds gather without limit, and the status counts them.
