# Bug 10: One node empties or ruins the existing backup

Status: mended.

## How it showed

One false answer to `GET /v1/ledger` left a folder that could not be restored, or had no rounds or no revocations, and `backup` succeeded.

## The cause

The index was replaced by one node's unsigned snapshot, and it alone had the orders.

## The fix

Two nodes must give the same snapshot, apart from the placement of shards, and it must have every order that two nodes showed just before. Nodes read the ledger afresh for it, so one of the two
is honest and current. An earlier rule, that the snapshot reach the latest round which either of two nodes named, is gone: it added nothing, and let one node stop all backups.
The new chain must pass through the old index's last manifest, and no sound manifest is overwritten. A node that forges the ledger can still get honest nodes to agree on
nonsense, so each replaced index is kept in `earlier/`. A lock makes two runs take turns. [Every overwrite is listed](../../docs/deletions.md).

## The tests

`TestOneNodeCannotSpoilTheBackupThatIsAlreadyThere`, `TestOneNodeCannotEmptyABackup`, `TestOneNodeCannotLeaveOrdersRoundsOrModelsOutOfABackup`, and three cases of `TestBackup`. The case about kills builds the folders that a kill leaves, and kills no process.

## The cost

Every node is asked for a snapshot, and two must answer. `earlier/` grows by one index for each run that finds something new. Restoring from an earlier index is a copy by hand.

## The attack

An independent check read what a restore takes from the snapshot. The parts that two nodes need not agree on (the nodes, the phases and the placement) are all replaced by the restore.
Calling a file lost takes two nodes' own findings, as shown by two nodes. It also ran `backup` 96 times on one folder over eight rounds, and killed it at times spread over a run; 59 kills came before the end.
After each, the folder passed the checks of a restore, and the next whole run passed its audit. That was run once and is not in CI. Nothing was found.

A later check found, by running it, that one node could still have a new round's ciphertext left out. That is [bug 133](133-backup-believes-expired.md).
