# Bug 125: A piece that arrives twice at once takes its room twice

Status: mended.

## How it showed

The check of [bug 110](110-planned-disks-fill-in-slow-rounds.md) found it by reading. A bank that finds a replica slow sends its piece to another, which copies it to the first.
If the first was still writing that piece, it wrote it again. In a pack each write takes room until the round has published, and the plan allows for one.
With one of three nodes dead, enough of those could fill a disk of the planned size before the round had its quorum. We showed the repeated writes, and not the full disk.

## The cause

A node looked only whether it held a piece, and not whether it was writing it.

## The fix

One caller at a time writes a piece (`blobs/turns.go`). The others wait, and write it only if the disk still lacks it. They wait at most 30 s, so a write that hangs holds up no piece for good.

## The test

`TestAPieceThatArrivesSeveralTimesAtOnceIsWrittenOnce` in `internal/node/blobs`, which failed before. It also has a first write that fails, and one that hangs.

## What it cost

One lock for each run of pieces, which we have not measured. A piece whose first write takes over 30 s can still be written twice.

## The attack

An independent check read the mend, and found no fault. A piece counts as held only once its write has ended well, and no longer after a failed read, so the new shortcut acks nothing that is not durable, and stops no repair.
A caller takes all its pieces or none, so two cannot wait for each other. It ran nothing for this.
