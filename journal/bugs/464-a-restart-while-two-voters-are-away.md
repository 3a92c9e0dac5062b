# Bug 464: With two of five voters away, one restart stops the ledger

Status: open.

## How it showed

An independent tester of the fixes found it, with a site cut off or dead. A node that is revoked by serial number keeps its vote, and so counts as one of the two. Commit 5a25a4ca went on. Nothing is lost.

## The cause

It is the price of [keeping votes](../keeping-votes.md). The restarted voter may have an old disk, and may have committed with the two that are away.

## The fix

None was found that keeps bugs 311 and 313 fixed, and the first of those is a loss. Nodes could at least take the vote of one whose certificate they know to be revoked.

## The tests

`TestAVoterRestartsWhileASiteOfTwoIsAway` is expected to fail.
