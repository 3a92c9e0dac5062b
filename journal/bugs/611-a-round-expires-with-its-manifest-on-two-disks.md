# Bug 611: A round expires with its manifest on two disks

Status: fixed.

An independent tester who recorded banks' calls under faults found it in 0.1.0.

**The steps.** Five nodes run several rounds a second. One of the three that keep the manifests has a disk that takes 4 s to sync, and falls more than `retain_rounds` behind. The other two lose their disks.
Two to six manifests were then on no node. `lineage` and `backup` failed, and a bank that had been away could not follow the chain to the latest round.

**The cause.** A round that had not retired expired once two nodes had its manifest, and its receipts and drafts went with it. No node stood in for an archivist that was slow and not quiet.

**The fix.** Such a round expires only once its manifest is safe by the same rule as a receipt: on three disks, or on two while a small cluster has only two nodes that work.
If it is not safe after half of its retention, the next two nodes in the ranking store it too. That goes by the lag itself, so it needs no mark and covers any cause.

The status already warns of files that are on no node. It said nothing of an added model's unless it was asked about that model, and now names the model.

**The tests.** `TestAManifestIsOnThreeDisksWhenItsRoundExpiresThoughAnArchivistLags` wants three copies and no late expiry. The scenario `retiring.txt` had asserted the expiry on two.

**The cost.** Nothing while the archivists keep up. While one lags, two more nodes each write one small file a round, and keep it. If three of those five lag, rounds expire late.

**The attack.** An independent tester ran the first steps, and lost two disks beside a slow node under load. It held. By reading, stand-ins are chosen without regard to zones, so with two slow sites all three copies can be in one until those catch up.
