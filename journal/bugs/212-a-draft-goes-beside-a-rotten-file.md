# Bug 212: A node deletes a sound draft beside a finished file that has rotted

Status: mended.

## How it showed

One of 50,000 new simulated seeds failed at 74e7104: 40741156. A node's file of a round's signatures rotted just after it was written, and the node then deleted its sound draft of the same signatures.
Other nodes had copies, so nothing was lost. It was not shown on real processes.

## The cause

The node went by its memory that it had written the finished file. A failing disk had put the deletion off for two seconds.

## The fix

It reads the finished file again just before it deletes the draft, of the signatures or of the manifest. If that file is damaged, the draft stays, and the file is repaired.

## The test

`TestADraftOutlastsAFinishedFileThatHasRotted`, which fails without the fix. The seed passes too, but that shows little, since the new reads change its draws.

## What it cost

One more read of a small file for each draft.

## The attack

Not yet made.
