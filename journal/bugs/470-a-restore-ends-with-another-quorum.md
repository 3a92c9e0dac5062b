# Bug 470: A restore reports terms as repeated, and resumes with another quorum

Status: fixed.

## How it showed

An independent tester of the fixes found it. After the backup came a higher quorum, new terms, and the first terms again.

## The cause

Terms also set the quorum. The restore compared only the terms.

## The fix

Terms that are in force already are not given again, but their quorum is, at its place among the lost orders.
Two more mistakes of that kind were found by reading. Two withdrawals of proposals passed for an agreement, and a lost quorum could undo terms that were given since the restore.

## The tests

The tester's script, and `terms-that-came-back.txtar` in `TestRecovery`.

## What it cost

At most one more order in a restore.

## The attack

An independent tester of the fixes tried seven sequences of terms, quorums and withdrawals, and the quorum held. A proposal that was withdrawn after the backup comes back, and the restore lists that withdrawal for the operator.
