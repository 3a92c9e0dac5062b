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

A node whose file has too few banks asks the others for the rest when it starts, when it becomes a replica, and before a drain ends.

## The attack

An independent check ran six real nodes in two groups, with and without key holders, and no forger. It damaged two copies of a group's signatures, emptied the disk with the third once they were repaired,
paused a node, and drained a whole group. Every audit passed, and so did that of a backup. The fix changed no existing test.

It then had a record put back, and drained the three nodes of the second group. Each drain ended, and half of the round's signatures left with those nodes, in two runs of two. Without the deletion they were kept.
The nodes that stayed had the first group's file, and took it for the whole.

That is mended too. A file with fewer banks than the round's only group counts as checked only once the node has tried to complete it (`lacksBanks`).
`TestADrainAfterARecordIsPutBackKeepsTheSignaturesOfAllGroups` fails without that, and the case on real nodes now passes. Nobody has attacked this second mend.

By reading, two gaps are left. A node tries once for each drain, and keeps its short file if those with the rest do not answer just then.
And one that was a replica all along does not try until it restarts or there is a drain, so nodes that are revoked instead can take signatures with them. Take a backup after a record has been put back.

The check also found [bug 210](210-waiting-for-signatures-that-no-node-has.md).
