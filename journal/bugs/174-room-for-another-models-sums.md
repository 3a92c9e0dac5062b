# Bug 174: One model's results use up the room for another's sums

Status: mended.

## How it showed

An independent tester of the nodes suspected it from the code. On three real nodes with small disks, one model's open round filled the disks as far as it might.
A second model then published eight rounds, and found the disks full in its ninth. The first model's round had its quorum and closed, but did not publish.

## The cause

A model's pieces left room for its own sums only. A model that held more than an equal part of the disk had nothing kept for it, so the other's retained results took that room.

## The fix

A node takes no upload that would eat into the room for the sums of another model's round, once that round has a receipt.
It makes an exception for a round whose sums would not fit on this disk in any case, so that one small disk does not shut the other models out.

Pieces that a node fetches to repair a round are not held to this, and nor are uploads that were admitted at the same moment.

## The tests

`TestOneModelsResultsLeaveRoomForTheSumsOfAnother` in `internal/node/daemon` fails without the fix. It is skipped where a user may not mount a disk.

## What it cost

On disks that are too small for both, the second model gets `overloaded` a little sooner, until the first one's round has published or is abandoned.

## The attack

Not yet attacked.
