# Bug 112: Nodes have one update sketched until it can be read

Status: mended.

## How it showed

With the screen on, lying nodes told each attempt of a bank's `submit` of another manifest before the round, and then had it try again. The bank encrypted the same values anew each time.
Two honest holders sketched all 11 encryptions. That is 4,224 projections of a model of 4,000 parameters, which the nodes can read with the help of corrupt holders. We counted the sketches, and did not solve for the update.

## The cause

The limit of 8 uploads was each holder's own, and with three corrupt holders one honest one is enough for a sketch. So seven honest holders allowed 56. Since [bug 47](47-chosen-base.md)'s mend, the
header of the shares names a manifest, so nodes could make a bank's kept encryption unfit.

## The fix

With the screen, a bank encrypts the same values at most 8 times for a round. It counts the encryptions in its state folder. Those that it has can still be sent.
Sketches still add up over rounds, and over values that are nearly the same, as [SECURITY.md](../../docs/cryptography.md#the-screen) says.

## The test

`TestNodesCannotHaveTheSameValuesSketchedWithoutEnd` in `client`, which failed before.

## What it cost

A ninth attempt with the same values and another weight or history is `forbidden`. Honest holders refused that already.

## The attack

An independent check looked, by reading, for ways to reset the count, and found none that nodes have by themselves. An encryption is on the disk before its shares leave. Nodes cannot have a round's encryptions deleted until the bank
has fetched that round or a later one, or has a receipt for a later one. Another key for the same round is refused by [bug 54](54-fork-around-an-abandoned-round.md)'s notes.

It also found that the count was not locked, so calls that a bank's program made at once could each add one more. And it began anew once the round's ciphertext was deleted.
`TestTheLimitOnSketchesHoldsHoweverABankCallsSubmit` showed both. The count is now that of numbered notes in the state folder's `signed`. Each is written once, before the shares leave,
and outlives the ciphertext. A ninth encryption is now refused after its pieces are sent, and before its shares are.

Another check read that mend, and ran its test. The shares leave only with the claim, after the note, or again for the upload that has the receipt. A damaged note still counts. It found no fault.
