# Bug 413: An expired fetch bars the same counts from a later round

Status: fixed.

## How it showed

An independent tester of model files found it (files 20). A bank that had tried to fetch an expired round got `AlreadySent` for counts that had not changed.

## The cause

`expired` was noted as having been left out.

## The fix

It no longer is. A round that has expired has published, so it gives a caller no reason to send the same update again. The other checks of an earlier offer stay.

## The tests

The tester's script passes. `TestABankNotesThatItWasLeftOutOnlyOfARoundThatHasItsValues`.

## What it cost

Nothing that was noticed.
