# Bug 210: A node waits for signatures that no node has

Status: partly fixed. A first fix was undone, since it let a drain lose signatures.

## How it showed

An independent check of [bug 206's fix](206-signatures-of-a-record-that-is-put-back.md#the-attack) found it on six real nodes, in two runs of two. It cut half of a round's signatures from a backup, restored from that, and later emptied one node's disk.
That node stayed "not finished", so the status did not say that a disk could be removed, and it named no loss. By reading, that lasts until the round expires. With all of the signatures cut, the status named the loss and nothing waited.

## The cause

A node takes a file of signatures only if it has all the group's banks. But it called the file lost only if no node had any of them. Some, but not all, was neither.

## The fix that was undone

It called the signatures lost if all the nodes had answered, and what they had between them did not make the file (`blobs/lost.go`, in 9d5cc8f).

The signatures that were left of such a round were then not copied to a node that had none.

## The second fix

A node that cannot make the whole file of a retired round with one group stores the signatures that it has found (`keepFound` in `blobs/consents.go`). That short file never counts as sound, so the node goes on asking.
It calls the rest lost only once its disk has every signature that the other nodes send (`blobs/lost.go`). As with any lost file, a node that is down is not asked unless it is draining, and the finding lapses when that node is back.

A node whose view lacks a retained round's record now answers `unavailable` when it is asked for the signatures. It used to say that it had none, although they were on its disk.

## The tests

These run in memory, in `client`, and fail without the second fix: `TestNobodyWaitsForSignaturesThatNoNodeHas`, which was a known bug's test,
`TestTheSignaturesThatAreLeftAreCopiedToEmptyDisks` and `TestANodeThatLacksARecordDoesNotDenyHavingItsSignatures`.
`TestADrainKeepsOneGroupsSignaturesWhileAnothersAreOutOfReach`, which failed with the first fix, passes with the second.

On real nodes, once each, the first case now names the loss and nothing waits. The half that was left outlasted the emptying of every disk in turn.
In the case that undid the first fix, all three drains ended while the second group was down, and the audit passed once it was back. Seeds 41,300,001 to 41,302,000 of the simulation passed.

## What it cost

While a retained round lacks signatures, each of its replicas asks the other nodes for them about once a second, and logs a warning, as for any lost file. That lasts until the round expires, and was not timed.
It includes a round that a backup had without all its signatures, whose loss the status now names from the restore on. By reading, a node that hangs can then hold up a replica's other repairs for 30 s at a time, until it is marked down.

While a round lacks signatures, the drain of a dead replica waits until that node is started or revoked, as for any lost file. Before the second fix it ended at once.

## The attack

### Of the second fix

An independent check ran it on four to nine real nodes. The cases of both bugs passed, and so did the one that undid the first fix.

**The bug still showed if the first group's signatures were the lost ones.** It took a record that was put back, and showed in the one run on six real nodes. With the second group's lost instead, nothing waited.
A node of the second group stored what it had found beside its own file, and so sent each signature twice. The others took that for a damaged answer, and never called the rest lost.

That is mended: an answer may repeat a signature (`Covers` in `record/consents.go`). `TestNobodyWaitsForSignaturesBecauseANodeHasOthersTwice` fails without that, and the case on real nodes now passes.
`TestConsentsCoverRepeatsAndNoDamage` shows that a damaged answer still does not count.

A further independent check of that mend found no fault. It ran the case once on six real nodes, and then emptied each disk of the second group when the status called that safe. Every node had all the remaining signatures each time.
By reading, each byte of an answer must still belong to a signature that was checked. A liar gains nothing by a repeat, since it could always leave signatures out.

The other cases began with a restore from a backup that lacked signatures, and nobody lied.

| case | what happened |
| --- | --- |
| The backup had none of a round's signatures. | The status named the loss. An emptied disk, a drain and a backup waited for nothing. |
| A replica could not rename its short file into place, and then could not sync its folder. | No disk was called safe to remove until the fault ended. The file was then stored. |
| A node was paused, with and without a drain of it. | Five rounds were published each time, and their pieces were deleted within about a second. The delay of other repairs was not timed. |
| A node was killed, and then drained. | The drain waited in two runs of two, once for four minutes, and ended when the node was revoked. Meanwhile it named a live node as lacking files, and the status named no loss. It ended at once with a whole backup, and before the second fix. |

The last is the documented rule for lost files, so it was kept, and is listed above as a cost.
By reading only, a forger who gives the record several groups again can make a short file pass for one group's whole file. A node never checked the banks in a file of a round with several groups, so that is not new, and it overwrites nothing.
The check also [went through the tests](../checked-tests/signatures-that-some-nodes-have.md).

### Of the first fix

An independent check ran the first case again on six real nodes, and it passed. It then left the only copy of a group's signatures on a paused node.
The status said that no node that is up had them, and called no disk safe to remove. When the node went on, the file was copied and the warning went. The fix changed no existing test.

It also ran the cost above. After a restore from a backup with half of a round's signatures, it emptied each disk in turn when the status said that it was safe. No node had any of that half in the end, so keep such a backup.
The status named no loss until a disk had been emptied.

## Why it was undone

**The fix could lose signatures that the round needs.** Another independent check showed that on nine real nodes in two groups, in two runs of two.

1. A node's kit deletes a round's record. The three nodes with the second group's signatures go down, and the record is put back.
2. The three nodes with the first group's are drained. Their successors cannot make the whole file, so they call it lost and copy none of it. Each drain ends.
3. The second group's nodes come back. The first group's signatures are on no node, and the audit fails.

Without the deletion all were kept. With `blobs/lost.go` as it was before the fix, the first drain waited instead.
A wait is better than a loss, so that file was put back as it had been. `TestADrainKeepsOneGroupsSignaturesWhileAnothersAreOutOfReach` failed with the fix, and passes now.

Before the second fix, an independent check ran both cases on real nodes, once each. The first case waited again, and named no loss. In the second, the first drain was still waiting after about four minutes, when the check gave up.
In another run the second group's nodes came back while it waited. All three drains then ended, and the audit passed. By reading, if those nodes never come back, the drain would have waited until the round expired.
It also [checked the two tests](../checked-tests/an-undone-fix.md).
