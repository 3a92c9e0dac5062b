# Bug 413: An expired fetch bars the same counts from a later round

Status: fixed.

## How it showed

An independent tester of model files found it (files 20). A bank that had tried to fetch an expired round got `AlreadySent` for counts that had not changed.

## The cause

`expired` was noted as having been left out.

## The fix

Such a note lapses once the caller has fetched a later round. The other checks of an earlier offer stay.

The first form made no note at all. `TestABankThatWasToldItWasLeftOutBelievesThatOverItsReceipt` then failed, rightly: a node could say `expired` falsely, to have the same update sent again at once.

## The tests

The tester's script passes. `TestABankNotesThatItWasLeftOutOnlyOfARoundThatHasItsValues`.

## What it cost

Nothing that was noticed.
