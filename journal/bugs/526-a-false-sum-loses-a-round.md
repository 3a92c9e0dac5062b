# Bug 526: One key holder's false sum loses a round

Status: fixed, as far as seven honest holders answer while the round is retained.

It was known from the design (K5). With one holder of four away and another lying, a round published that nobody could ever fetch.

**Cause.** Nodes cannot check a sealed sum, and banks used only those in the manifest.

**Fix.** If too few agree, a bank has the nodes ask the holders again. One that was away catches up, pledges for the same banks, and gives its sum. Any threshold that agree give the same key. Taking fewer would let three liars choose the average.

**Test.** `TestARoundWithAFalseSumCanBeFetchedOnceAnotherHolderReturns`.

**Cost.** One more call in the protocol, made only after a lie.

**The attack** found that [a model of differences could not go on](575-a-false-sum-ends-a-model.md), and two more holes.

## Only the holder kept its late sum

So a mended round could not be read while that holder was away. A node now puts late sums into the round's record in the ledger before it answers.
A file beside the manifest was the first idea. It would have needed its own copies, repair, drain and place in a backup, and a record has all of those.
Any bank can ask for late sums that it does not need, so at most 32 rounds have any. A node that forges the record can delete them, and the holder is then asked again, as before.
The test is `TestARoundThatALateSumHasMendedNeedsThatHolderNoMore`.

## A later round deleted the shares

A holder that was away needs the others' copies of its shares, and their pledges. They deleted both when they unmasked the next round.

| option | verdict |
| --- | --- |
| Keep every round's shares for as long as nodes retain it | It multiplies every holder's disk by 13 although nothing is wrong |
| Delete once every holder has pledged | A holder can stop between its pledge and its sum |
| Delete once banks say that they have trained from the round | They can name a round that they passed over |
| **Delete at once if a node has shown enough signed sums, and otherwise keep 12 rounds** | Chosen |

Enough is the threshold plus the most that may lie, so all ten of ten. Twelve is the default retention. A holder cannot take the real one from a node, and a retention of 10,000 would fill its disk. So with a longer retention, a round can outlive the chance to mend it.
While one holder is away, the others therefore need up to 13 times the disk. A full disk deletes those rounds first, and `retire` does not wait for them.
A thief of four holders' keys gains nothing that the nodes' copies of the sealed shares would not give. The count of verdicts stays with the shares.

The tests are `TestARoundWithAFalseSumCanBeFetchedThoughALaterOneHasPublished`, and those in `internal/bank/holder/past_test.go`.

## For the whole retention

Two holes were left. A retention above 12 outlived the shares. And the 12 were counted in round numbers, so twelve abandoned rounds, or any restore, deleted the shares of a round that was still retained.

A holder now counts the later rounds by its own pledges. And each node that lodges the sums names the retention, of which the holder takes the longest. Two nodes lodge in each round, so a liar cannot shorten it.
A liar can lengthen it to 256 rounds, which only matters while a holder is away, and a full disk deletes those rounds first. We had rejected a node's word because we thought only of one node.
The signed orders were the other source. But holders read only the first model's, which lack an added model's later settings.

The tests are `TestARoundWithAFalseSumCanBeMendedForAsLongAsItIsRetained`, which failed with the retention left out of the call, and `TestSharesStayForTheLongestRetentionThatANodeNames`.

## What has no fix

Four lost disks of ten leave six shares, and six must reveal nothing. That is [a limit](../limits.md#f-six-key-holders-must-reveal-nothing).
