# Bug 175: One failed read let an older program overwrite the newer head

Status: mended.

## How it showed

An independent check of the fix of [bug 143](143-older-program-overwrites-the-head.md) found it. A training program was held up after 2 rounds, and a replacement
trained to round 8. The old one then went on, and its next attempt to open the checkpoint failed with an I/O error. It saved its head over the newer one, and ended
with no error. No copy was kept. Without the I/O error, it stopped and both heads were kept.

## The cause

A program may replace a damaged checkpoint. It took a failed read for damage, unless the file's permissions explained it.

## The fix

Only a file that was read and found wrong counts as damaged. If the read itself fails, the program raises `CheckpointError`, and saves its own head beside the checkpoint,
with `-refused-` in its name. The message no longer advises putting a backup in place of a file that may be sound.

## The tests

In `python/tests/test_checkpoint.py`, `test_a_failed_read_does_not_let_a_program_overwrite_a_newer_head` fails without the fix.
`test_a_damaged_head_is_still_replaced` shows that damage stops nothing. The case that showed it was run again by hand, and passes.

## What it cost

One failed read of the checkpoint stops a program, even if it is the only one. One failed write already did.

## The attack

An independent check ran the case again, and both heads were kept. A program that had run out of file descriptors, or of memory, refused to replace a newer head too.
It also damaged a checkpoint in 1,633 ways, by cutting it short, zeroing it or flipping a bit. None stopped a program from replacing it. It found no fault.
