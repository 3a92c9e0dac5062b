# Bug 66: One file that is lost for good stops all backups and drains

Status: mended.

## How it showed

With one shard or one manifest gone from every disk, `backup` failed and no drain ended.

## The cause

Both demanded every file, and nothing told a lost file from an outage.

## The fix

A node that cannot repair a file of a retired round, or a manifest, asks every node for it. It calls the file lost if all that are up, and any that is draining, say that they have no sound copy.
A read that fails is now answered with `unavailable`, so it is no such word. The node goes on asking, and reports the loss in its health, which the status shows.

A drain does not wait for a lost file. A dead node cannot say what it lacks, so it must be revoked first; otherwise a pause during a drain could cost the last copy.
A backup leaves out what two nodes call lost, names it in a warning and in its index, and follows the chain on past a lost manifest. It can be restored, and its audit names the round.

With several groups, a node that shows only other groups' signatures has said that it lacks this one's, as in `TestTheLostSignaturesOfOneGroupAreNamedAndHoldNothingUp`.
The result of a round that has not retired is never called lost, because the banks can still mend it. A drain waits for that, or for the round to expire.

## The tests

`TestBackupSavesWhatIsLeftWhenOneResultIsLost`, `TestDrainDoesNotWaitForAManifestThatTheLeavingNodeLacksToo`, `TestDrainDoesNotWaitForARetainedRoundWhoseManifestIsLost`,
`TestALostManifestStopsNeitherBackupsNorTheRemovalOfADeadNode`
and `TestAFileIsNotLostWhileADiskFailsToReadIt`.
`node drain` ends by naming what it went on without, which `TestADrainAndABackupGoOnWithoutALostResultOrLostSignaturesAndNameThem` shows.

## The cost

A node's health has the new field `lost`, and a backup's index `lost_sums` and `holes`. A backup that is made while all of a file's nodes are down succeeds with a warning, and the next one fetches the file.

## The attack

An independent check started a cluster from a backup that lacked a result, and one from a backup that lacked a manifest. Both published a new round, served the sound one, passed `status --reread` and were backed up again.
The first is now part of `TestBackupSavesWhatIsLeftWhenOneResultIsLost`; the second was run once.
It found that a file stayed "lost" after a node that had not been asked came back. [Bug 18](18-safe-to-take-a-disk-away.md) has the harm and the mend.
