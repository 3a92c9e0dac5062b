# Bug 168: With FedAdam, a restore took the model back to the backup's base

Status: mended.

## How it showed

An independent check of the fix of [bug 149](149-restore-from-a-backup-with-no-round.md) found it. After a restore, banks said that they trained on from their last updates.
With FedAdam, the next base was nevertheless one step from the backup's base, or from the initial weights. The training of the lost rounds had to be done again.

## The cause

Adam steps from the start that its state names. The last update was kept without that state, so the bank sent the state of the backup's round.

## The fix

The last update is kept with the state that it was sent with, and both are loaded. A file of an earlier version has no state, and is used as before.

That state is the same at all banks that trained from one round, so it says nothing of one bank. Taking the last update itself as the start would have been wrong:
the start is summed too, so the values of a lost round would have gone into a second sum.

## The tests

In `python/tests/frameworks/test_loop_loses_nothing.py`, `test_fedadam_goes_on_from_the_last_update_after_a_restore` fails without the fix, for a backup with a round and for one with none.

## What it cost

With FedAdam, the file of the last update is four times as large.

## The attack

An independent check ran the case again, and recorded what each bank submitted after a restore. One bank ran on and the others were started again, with and without key holders.
Nothing but the base and Adam's state was sent. Banks that had trained from the same round sent the same state, bit for bit, and it was the state that they had sent before.

A bank that had stopped two rounds earlier sent the state of its own round, so the states in one sum can differ. Each is still computed from a published round alone, and each
goes with an update that was trained from it. The round published, and all banks took the same step. It found no fault.
