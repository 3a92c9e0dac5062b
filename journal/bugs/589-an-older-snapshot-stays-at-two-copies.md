# Bug 589: An older snapshot of a model of differences does not get back to three copies

Status: fixed.

The check of the promises saw it at ed4ec82b, in the case `no-disk-is-safe-to-take-while-it-has-the-only-sound-snapshot`, with `CASE_SEED=95931`.
One of three nodes found its snapshot damaged just as a newer one came. It took the newer one, and a minute later it still lacked the older, which the other two kept for a revert.
An independent reviewer then replaced three disks in turn, and a revert that had been possible was refused as `expired`.

**The cause.** A replaced snapshot was scrubbed, copied and handed over only if a pin named it. This file used to say that the model was not at risk. It was, after a revert ([608](608-drains-after-a-revert-delete-the-model.md)).

**The fix.** Keepers scrub, mend and copy every snapshot that [one rule](../what-must-be-kept.md) names. A node tells the others which chunks of each it lacks. No disk is called safe, and no drain ends, while a keeper lacks a chunk that another node has.
A damaged snapshot that is replaced is now kept and mended too. If every copy is lost, the status names the rounds.

**The tests.** `TestAnOlderSnapshotGetsBackToThreeCopies` was expected to fail, and passes. `TestNoDiskIsSafeWhileAnOlderSnapshotLacksACopy`, `TestTheStatusNamesRoundsThatNoSnapshotLeadsTo` and `TestEveryRetainedRoundCanBeRebuilt` are new.
The case of the promise check looks at every snapshot again.

**The attack.** An independent tester made a backup while two keepers of five nodes were away. It succeeded without the older snapshots, since it took only those that two nodes had.
It now takes the last keeper's too, and warns of any round that it has had to leave without one (`TestABackupHasTheOlderSnapshotsOfTheLastKeeperOrSaysThatItLacksThem`).

It also found a new bug of this fix. The drain of a dead node waited while any retained round lacked a snapshot, and 0.1.0 usually leaves such rounds behind. So after an upgrade, that drain did not end in an idle model.
Keepers now note, and tell each other, which rounds had no snapshot while every node answered, and no drain waits for those (`TestADrainOfADeadKeeperWaitsOnlyForASnapshotThatItMayHave`).
That note is only in memory. If all nodes restart while one is dead, its drain waits again, and the message says to start or revoke it.

**The cost.** A keeper reads one chunk of each snapshot every 2 s, where it read one in all. A new keeper copies about three snapshots, and not one.
