# Bug 57: Pieces fill the disks, so that a round with its quorum never closes

Status: mended.

## How it showed

With 35 receipts for a quorum of 20, the round had not closed after ten minutes.

## The cause

Pieces could take the last byte, which left none for sums. Full nodes were marked down, and no such node was asked to confirm a deadline.

## The fix

Pieces leave room for the round's partial sums, results and manifest. A node that is marked down may confirm a deadline, since it still has a clock.

## The tests

`TestRoundWithAQuorumPublishesAfterItsPiecesHaveFilledTheDisks`, on disks in memory. `TestARoundWithItsQuorumPublishesOnRealDisksThatPiecesHaveFilled` has real processes, on
three small tmpfs that differ. Its round closes because the banks that found no room are revoked, so only the first test covers the deadline. With no room kept for the sums, its round never publishes.

## The cost

A nearly full disk takes a few updates fewer.

## The attack

An independent check found that the fix held only for equal disks and one bank at a time. The round still never published in two cases:

- The disks differed. A node that had to add up pieces which only the others had taken fetched them, and stored them in the room for its sums.
- Many banks sent at once. All passed the check for room before any had used it.

Every write of a piece now sets its room aside first, and none may take the room for the sums. A full node adds a fetched piece to its sum without storing it.
`TestRoundsGoOnAfterPiecesHaveFilledUnequalDisksOrAllCameAtOnce` failed in both cases before. A second check read this further mend, for a fetched piece that is summed and not stored, and found no fault. `TestFullDisksRefuseEarlyAndTheLedgerLives` still passes on real processes.

With real nodes and 40 banks on file systems of 10, 23 and 23 MB (tmpfs), the round did not publish without this mend, and two rounds published with it. So did two on three of 21 MB.
Those runs are not in CI. A disk that several models fill was not tried.
