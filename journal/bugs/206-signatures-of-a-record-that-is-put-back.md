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

A node that had the first group's file keeps it as it is. So, by reading, the other groups' signatures may stay only where they were, and are not copied if those nodes leave before the round expires. Take a backup after a record has been put back.

## The attack

Not yet made.
