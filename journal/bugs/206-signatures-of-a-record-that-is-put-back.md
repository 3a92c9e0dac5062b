# Bug 206: A record that is put back hides the signatures of all groups but one

Status: mended.

## How it showed

An independent check of [bug 15's last fix](15-result-lost-though-banks-could-mend-it.md#the-attack) found it on real processes, with six nodes in two groups. A node's kit deleted a retained round's record, and the nodes put it back.
Banks fetched the right average. But a backup warned that the round lacked half of its banks' signatures and would fail an audit, and the status no longer said that a disk could be removed. Without the deletion, both were in order.

## The cause

A manifest does not say how many groups its round had, so the new record has one. The signatures are in one file for each group, and a node served only the files of the record's groups.
A node that lacked the first group's file also wanted every bank's signature from one other node, and none had them all.

## The fix

A node serves every file of signatures that it has of the round. A node that lacks its file gathers the signatures from all that answer, and checks each as before (`blobs/consents.go`).

## The test

`TestARecordThatIsPutBackKeepsTheSignaturesOfAllGroups` in `client` runs in memory, and fails without the fix. The check's case passes too, as does a restore from its backup.

## What it cost

A node lists the round's folder when it is asked for signatures, and checks a fetched signature twice.

A node whose file has too few banks goes on asking the others for the rest. [Bug 210](210-waiting-for-signatures-that-no-node-has.md#what-it-cost) has the cost of that.

## The attack

An independent check ran six real nodes in two groups, with and without key holders, and no forger. It damaged two copies of a group's signatures, emptied the disk with the third once they were repaired,
paused a node, and drained a whole group. Every audit passed, and so did that of a backup. The fix changed no existing test.

It then had a record put back, and drained the three nodes of the second group. Each drain ended, and half of the round's signatures left with those nodes, in two runs of two. Without the deletion they were kept.
The nodes that stayed had the first group's file, and took it for the whole.

That is mended too. A file with fewer banks than the round's only group counts as checked only once the node has tried to complete it (`lacksBanks`).
`TestADrainAfterARecordIsPutBackKeepsTheSignaturesOfAllGroups` fails without that, and the case on real nodes now passes.

Another check attacked that mend on six and nine real nodes. After a record was put back, it emptied the disks of the second group one at a time, each when the status said that it was safe.
With a model of one shard, half of the round's signatures were gone after the third, and the audit failed. Without the deletion, or with a model that had a shard on every node, they were kept.
The new record's replicas had checked their files before it was put back, and did not look again.

That is mended as well. A check of signatures that was made while the round had several groups does not count once it has one (`isVerifiedSince` in `blobs/consents.go`).
`TestNoDiskIsSafeToRemoveWithTheLastSignaturesOfAGroup` fails without that, and the case on real nodes now passes.

With one try, a replica still kept its short file in three runs of five, probably because the others had not yet seen the record. So it tries again after a second.
`TestAShortFileOfSignaturesIsTriedAgain` fails without that, and all three replicas then had the whole file in four runs of four.

**That left a gap.** A node tried only twice each time, and kept its short file if those with the rest did not answer just then. The status then called their disks safe to remove.
A later check showed that in memory, ten times of ten, with the second group's nodes stopped until 10 s after the record was put back.

The last check showed it on six real nodes, in two runs of two. It paused the second group's nodes for about 45 s while the record was put back. It later emptied their disks, each when the status called that safe, and the audit then failed.
Without the deletion the signatures were kept.
That check found no new harm in the last two mends, by reading and in those runs. They only have a short file checked again, and asked for once more. They changed no existing test.

The gap is closed by [the second fix of bug 210](210-waiting-for-signatures-that-no-node-has.md#the-second-fix), which replaces the two tries. A short file never counts as checked.
`TestSignaturesThatWereOutOfReachAreCopiedBeforeTheirDisksAreSafeToRemove` was a known bug's test. It fails without that fix, and passes with it. So does the last check's case on real nodes.
An independent check ran that case again, and it passed. It also [attacked that fix](210-waiting-for-signatures-that-no-node-has.md#of-the-second-fix), and lost no signature.

The first check also found [bug 210](210-waiting-for-signatures-that-no-node-has.md).
