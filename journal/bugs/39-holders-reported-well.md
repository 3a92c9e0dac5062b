# Bug 39: Key holders that refuse every upload are reported as well

Status: mended.

## How it showed

One holder had new keys after a lost disk, and another could not write. No upload got a receipt, yet `status` named neither, both `/readyz` were 200, and `check` passed.

## The cause

A node noted a holder's trouble only while it unmasked a round, and took any holder that polled for well.

## The fix

Every node probes every holder every 5 s. The holder checks that it has its seat's key, writes a file of a share's size, and says if it has refused the shares of the last two banks.
One that does not answer in 10 s counts as hung. `status` gives the reason, and `check` fails while too few holders are well. `/readyz` fails for all of these but the missing key,
since a holder does not know by itself which key the rounds have.

## The tests

`TestTheStatusNamesHoldersThatCanTakeNoUpload` in `client`, `TestAHolderSaysWhyItCannotTakeUploads`, and the end of `holders-new-keys.txtar`.

## What it cost

One small call for each node, holder and model every 5 s, and at most one write of 50 kB every 2 s at a holder.

## The attack

`TestAHolderSaysWhyItCannotTakeUploads` was run with the probe taken out, and fails. By reading, one more cause went unreported: a rotten `pledges/forgotten` keeps a holder from pledging.
The probe now says so, though `/readyz` does not. A second check only read that change, and found no fault. A lying node can make a well holder look unwell, until its next good share.
