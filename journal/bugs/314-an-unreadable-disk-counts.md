# Bug 314: A disk that fails every read is called verified, and another safe to remove

Status: fixed.

An independent tester of storage found it ("storage 4"). Every read of one node's results failed, and its writes worked. After 200 failed reads the node was still in service, and the status called it safe to take another disk away.

## The cause

After a failed read the node fetched the file and wrote it again, and the write alone marked it as verified. Only failed writes and hung reads made a node unfit.

## The fix

A file that could not be read counts again only once it has been read back. If that fails too, the node is unfit, signs for no copy, and reads back whatever it writes, so it acks no piece. It recovers once that file can be read or is gone. `sealedsum_failed_reads_total` raises `SealedSumDiskFailing`.

A standby may never read what it stores. So before a node signs for its copies of an update, it reads one of those files, unless it has done so in the last second. That finds a disk which fails every read, at the cost of one read a second. One corrupt file is still found only when it is used or scrubbed.

## The tests

`TestADiskThatFailsItsReadsIsUnfitUntilItHeals` and `TestACopyThatCannotBeReadDoesNotCountForAReceipt`.

## The attack

An independent tester gave one node wrong bytes at every read. Only a read that failed led to a read back, so such a node signed for nothing and yet stayed fit. A damaged file is now read back and checked too (`TestReceiptsGoOnThoughADiskGarblesEveryRead`).

## Its return

The tester's script showed it again after the fix of [bug 419](419-an-outage-fills-the-disks.md). The unfit node deleted its results once they had moved, and with them the file by which it knew that it could not read.
Such a node now keeps them. `TestAResultThatHasMovedIsDeletedOnlyWithTheEvidence` has that case.
