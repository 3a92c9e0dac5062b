# Bug 57: Pieces fill the disks, so that a round with its quorum never closes

Status: mended.

## How it showed

With 35 receipts for a quorum of 20, the round had not closed after ten minutes.

## The cause

Pieces could take the last byte, which left none for sums. Full nodes were marked down, and no such node was asked to confirm a deadline.

## The fix

Pieces leave room for the round's partial sums, results and manifest. A node that is marked down may confirm a deadline, since it still has a clock.

## The tests

`TestRoundWithAQuorumPublishesAfterItsPiecesHaveFilledTheDisks`, on disks in memory. No test uses a real file system that is full.

## The cost

A nearly full disk takes a few updates fewer.

## The attack

Not attacked yet.
