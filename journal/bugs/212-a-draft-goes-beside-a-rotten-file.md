# Bug 212: A node deletes a sound draft beside a finished file that has rotted

Status: mended.

## How it showed

One of 50,000 new simulated seeds failed at 74e7104: 40741156. A node's file of a round's signatures rotted just after it was written, and the node then deleted its sound draft of the same signatures.
Other nodes had copies, so nothing was lost. [The attack](#the-attack) later showed it on real processes, with drafts that were put there by hand.

## The cause

The node went by its memory that it had written the finished file. A failing disk had put the deletion off for two seconds.

## The fix

It reads the finished file again just before it deletes the draft, of the signatures or of the manifest. If that file is damaged, the draft stays, and the file is repaired.

## The test

`TestADraftOutlastsAFinishedFileThatHasRotted`, which fails without the fix. The seed passes too, but that shows little, since the new reads change its draws.

## What it cost

One more read of a small file for each draft.

## The attack

An independent check paused real nodes, gave each a draft of its signatures of a round, and spoiled every finished copy. Before the fix, three nodes deleted the drafts and the audit failed, in two runs of two.
With the fix, the files were repaired, the drafts went and the audit passed, on three nodes and on six in two groups. So it was with the finished files deleted, and after a kill. It did not spoil a manifest.

A node that signs for a round and does not store its manifest keeps that draft until the round expires. It did so before the fix too.
By reading, a file is read again only while its draft is there and the node takes it for sound. A failed read ends that, so only a draft that cannot be deleted costs a read in every pass.
The check found no harm, and timed nothing. The fix changed no existing test.
