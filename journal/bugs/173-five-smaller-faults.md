# Bug 173: Five smaller faults from the testers' leads

Status: mended.

## How it showed

Independent testers left these as [leads](../testers-leads.md). Each was then seen with real nodes.

1. With the three keepers of some old manifests merely killed, `backup` called those manifests lost, and did not say that the nodes' return would bring them back.
2. `audit --export` failed for a backup whose first model had no round, and never looked at the added models.
3. A running node whose folder `store` was deleted said that its disk was full.
4. A damaged `MODEL.steps` raised an error in every Flower or FLARE task that had metrics.
5. `round open` said of any past round that it was open.

## The cause

1. Nodes call a file lost if no node that is up has it.
2. The audit wanted a manifest before it would check anything else.
3. The store gave 0 for its free space if it could not measure it.
4. Nothing caught the error.
5. The order does nothing for a round that has opened before, and the command took its success for the round's state.

## The fix

1. The backup adds a warning that names the nodes which are down, and says to keep their disks and to back up again. It still succeeds, as [the guide](../../docs/administration.md#backup) says:
   those nodes may never return, and a backup that waited would save nothing when the cluster is most at risk.
2. A whole backup is audited even if the model has no round.
3. The node says that the folder is gone, and to restart it. It does not make the folder again, since a node that starts without it knows that it has lost its files.
4. The bank warns, sends no metrics, and trains on. It does not start the file afresh, since a server could then have one step answered twice.
5. The command reads the status, and says `past`.

## The tests

1. `TestABackupWithHolesNamesTheNodesThatMayFillThem` in `internal/admin/backup`. The case with nine nodes was also run again.
2. `audit-of-an-idle-model.txtar` in `cmd/sealedsum/testdata`.
3. `TestANodeWhoseStoreIsDeletedSaysSoAndComesBackWithARestart` in `internal/node/daemon`.
4. `test_a_damaged_note_of_steps_withholds_the_metrics_and_fails_no_task` in `python/tests/test_statistics_hold_up.py`.
5. `open-a-past-round.txtar` in `cmd/sealedsum/testdata`.

Each fails without its fix. For the fifth, this file said so before it had been tried. It has since been run with the fix taken out, and failed: the command called an abandoned round `open`.

## What it cost

`round open`, and a backup that lacks a file, ask for the status once more.

## The attack

An independent check found no fault. On real nodes it gave `round open` an open, an abandoned, a published and a future round. It audited a backup with no round, which passed, and the same with a changed index, which failed.
A backup whose rounds had been deleted failed too. For the other three faults it only read the changes, and ran the test of the fourth five times.
