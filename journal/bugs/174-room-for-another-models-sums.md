# Bug 174: One model's results use up the room for another's sums

Status: mended.

## How it showed

An independent tester of the nodes suspected it from the code. On three real nodes with small disks, one model's open round filled the disks as far as it might.
A second model then published eight rounds, and found the disks full in its ninth. The first model's round had its quorum and closed, but did not publish.

## The cause

A model's pieces left room for its own sums only. A model that held more than an equal part of the disk had nothing kept for it, so the other's retained results took that room.

## The fix

A node takes no upload that would eat into the room for the sums of another model's round, once that round has its quorum.
It makes an exception for a round whose sums would not fit on this disk in any case, so that one small disk does not shut the other models out.

Pieces that a node fetches to repair a round are not held to this, and nor are uploads that were admitted at the same moment.

## The tests

`TestOneModelsResultsLeaveRoomForTheSumsOfAnother` in `internal/node/daemon` fails without the fix. It is skipped where a user may not mount a disk.

## What it cost

On disks that are too small for both, the second model may get no receipt at all, until the first one's round has published or is abandoned. That may take until that round's deadline, or, if it is stuck, until an operator acts.
Meanwhile a round of the second model that has its quorum can close without the banks that were refused.

## The attack

At first the fix kept that room from a round's first receipt. An independent check found that a round which could never close then stopped the other models, which is [bug 180](180-a-stalled-model-stops-the-others.md).
With disks that had room to spare, a small model published twelve rounds beside a stalled large one, also with one node of three dead.
By reading: a round that has its quorum and cannot publish for another reason, such as absent key holders, still keeps its room until it is abandoned.

A second independent check compared real nodes with and without this fix, after that of bug 180. A large model filled the disks and had its quorum. A small model's round needed about 1 MB. No average was wrong, but three cases are worse with the fix:

| the large model's round | without the fix | with it |
| --- | --- | --- |
| open, on three nodes with 14 MB of 30 free (three runs) | both models publish | the small model's first round cannot get all its receipts until the large round publishes; at a deadline of 60 s it closed with 10 banks of 12, and the next round went well |
| open, with one node of five dead (one run) | both models publish | the small model gets no receipt until the large round is closed and publishes |
| closed and stuck, since all copies of its pieces and sums were damaged (one run) | the small model publishes all four rounds that were tried | it publishes three, and is then refused with 13 MB free, while every node says that it is ready |

The refusal speaks of the small model's quota, and does not name the round that keeps the room. With 50 MB on each disk and the same five receipts, nothing waited.
The fix stays, since these waits lose nothing, and without it a round with receipts may never publish. They are [bug 184](184-room-that-is-kept-stops-a-small-model.md).
