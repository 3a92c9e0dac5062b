# Bug 121: A voter that catches up on a full disk never votes again

Status: mended.

## How it showed

`TestLedgerLivesOnFullDisk` failed in one run of CI. The restarted voter took the other's log, and then said `writing the ledger's log: no space left on device` until the test's limit.

## The cause

Since the mend of [bug 7](07-evidence-of-a-loss.md), a voter that takes another's log keeps its own in `ledger/previous`. After a full stop it writes the log once more, with a new term.
That needs room for three logs, and the reserve leaves room for two. The test gets there only if the voter was behind when it was killed.

## The fix

If there is no room to write a log, the voter deletes `ledger/previous` and tries again. That is a log which the current one seemed to continue. A log that the others contradict is still never deleted.
It does the same if there is no room to receive a log, or to build one for an override. It first retires any older log that a kill has left beside the current one.

## The test

`TestThePreviousLogMakesRoomOnAFullDisk` has a case for each of these, and each fails without its fix. The test that showed the bug is unchanged. Run many at once with the race detector, it passed 13 times of 18 before the fix, and 42 of 42 after.

## The cost

On a full disk, `ledger/previous` can go sooner. That matters in [what is left of bug 1](01-revoked-node-replaces-the-ledger.md), where it may hold the true ledger.
A voter whose full disk holds a contradicted log can still wait, with the same reason, until an operator makes room.

## The attack

An independent check read the fix, and ran nothing. It found no loss of data, but two more ways to the same wait.

- A kill between the renaming of a new log and the removal of the old one left both. Only the next successful write removed the old one.
- A voter that has no room to receive a log, or to build one for an override, did not delete `ledger/previous`.

Both are mended now. A second check read that mend, and ran its test five times with the race detector. It looked for a way to delete the current log or a contradicted one,
also when a snapshot arrives during an install, and found none. A peer that sends a copy too large for the disk can have `ledger/previous` deleted.
