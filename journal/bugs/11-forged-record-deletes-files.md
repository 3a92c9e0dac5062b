# Bug 11: One forged record makes honest nodes delete results and pieces

Status: mended.

## How it showed

One node deleted a round's record from the ledger. Within seconds every honest node had deleted that round's published result, or its receipted pieces.
Putting the record back did not help.

## The cause

A node took the lack of a record to mean that the round had expired or been abandoned, and the unsigned phase `retired` to mean that its pieces could go.

## The fix

A node deletes only on signatures (`blobs/evidence.go`). These are all the deletions in a node's store:

| what | the evidence that it needs |
| --- | --- |
| all files of a round | an operator's signed order that gives it up, or vouchers of two nodes for `retain_rounds` later rounds |
| a round's pieces and partial sums | vouchers of two nodes for that round's manifest |
| an earlier partial sum | a later one on the same disk, which two nodes have signed |
| a manifest, or a note | nothing deletes one |

The later rounds are counted, and not worked out from their numbers, because a forger can have a round open under any number. A file is named by its hash, so
only the same bytes replace it. And if the record of the round under way is gone, no other round opens until an operator has abandoned it.

## The tests

`TestOneForgedRecordDeletesNothingThatWasConfirmed` and `TestOneNodeCannotHaveARetainedAggregateDeleted` in `lab/liar`;
`TestARoundIsDeletedOnlyAfterAsManyVouchedRoundsAsAreRetained`; `TestNoRoundOpensInPlaceOfOneWhoseRecordIsGone`. The generated liars now delete, replay and misfile
records, and their oracle holds every deletion of an honest node against what honest parties have signed (`lab/simulation/liars/kept.go`).

## The cost

Each node reads and checks each round's manifest once, and those of all retained rounds again after a restart. If one cannot be found, an expired round stays on the disk for a round longer.

A forger can still delete the ledger's records, which stops the service. The files then stay, but no command rebuilds the ledger from them: the way back is a restore.
A round that it calls retired early keeps its pieces and sums ([bug 15](15-result-lost-though-banks-could-mend-it.md)).

## The attack

By reading only. An independent check went through the evidence for each deletion, forged round numbers, a lowered retention, and vouchers whose nodes were revoked later.
It found no way for one node to have a result or an unpublished piece deleted. The limits under "The cost" stand.
