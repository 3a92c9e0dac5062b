# Bug 143: An older copy of a program overwrote the newer head

Status: mended.

## How it showed

An independent tester of the clients found it. A training program was paused after 2 rounds, and a replacement trained to round 20 on the same state folder.
The old one then went on, saved its head over the newer one, and ended with no error. No copy was kept.

## The cause

A program replaced the checkpoint, and its last update, without looking whether another had written since.

## The fix

A program remembers the checksum of the checkpoint that it last read or wrote. Just before it replaces the checkpoint or the last update, and under the
folder's lock, it reads the checkpoint again. If that is a sound one with another checksum, it raises `CheckpointError`. A head that is refused is
saved beside the checkpoint, with `-refused-` in its name, so neither is lost. A file that is missing or damaged is replaced as before.
`restore_head=False` and `round=` still take the file over, and keep a copy. `SharedBase`, Flower and FLARE share this code.

A lock for the program's whole life would have kept the replacement from starting while the old program is paused.

On a file system that locks no folder, a program that was paused between that last look and the rename could at first still overwrite the file.
A program now refuses to replace the head or the last update if it cannot take the lock. It keeps its head beside the checkpoint, and stops before it submits.
The lock must hold for every program that uses the folder. A network file system that grants it on each machine separately looks like a local disk, so do not share a state folder between machines.

## The tests

In `python/tests/frameworks/test_loop_loses_nothing.py`:

- `test_a_program_that_wakes_up_leaves_the_head_of_its_replacement` and
  `test_a_program_that_wakes_up_after_saving_its_head_leaves_the_newer_last_update` fail without the fix.
- `test_a_program_takes_no_fault_of_its_own_checkpoint_for_another_program` shows that an interrupted write, a deleted file and a damaged one stop nothing.

`test_where_no_folder_can_be_locked_a_paused_program_overwrites_no_head`, in `python/tests/test_checkpoint.py`, fails without the refusal.

## What it cost

Of two programs, the one that saves second stops, even if it is the newer. Each write of the head or of the last update reads the head once more.
Nothing deletes the refused heads. A training program cannot use a state folder that cannot be locked.

## The attack

An independent check ran the tester's case again: the old program stops, and both heads are kept. A job of Flower and one of FLARE, each run again after
a restore, stopped for no head of their own. It found no fault.

A second check ran two leads from the first. One failed read of the checkpoint let the old program overwrite the newer head after all, which is
[bug 175](175-a-failed-read-of-the-head.md).

A program that is paused in the middle of a save holds the folder's lock, and its replacement waits for it, with no message. That costs only time: once the old program
was killed, the replacement went on from the saved head. The wait stays, since without the lock the old program could wake up and overwrite the file.

A third check made the lock fail inside a running program. That stopped with its head kept aside, the checkpoint unchanged and nothing submitted, and went on when called again
with a lock that worked. It had no network file system to try.

## Without a common lock

A writer now makes its unfinished file, deletes all others, looks at the checkpoint, and only then renames. Of two that overlap, one sees the other's head or has lost its own file, whatever the locks do.
It then stops, and keeps its head aside. That needs a file system whose listing shows another machine's new files. No network file system was tried.
The test is `test_where_each_machine_has_its_own_locks_a_paused_program_overwrites_no_head`. A wait for the lock now says so after 2 s.

A head that training makes worse is saved as any other. That is what the bank trained, and no loss: only its own evaluation can tell.
