# Bug 166: One node's word of a restore set a bank back to the initial weights

Status: mended.

## How it showed

An independent check of the fix of [bug 149](149-restore-from-a-backup-with-no-round.md) found it, and that fix caused it. A bank had lost its state folder, and had put its
head back from a backup. One node said that the cluster was restored from a backup with no round. `catch_up` then returned with the trained head on the untrained base.
The next training would have saved that head, with no copy.

## The cause

The client wants an operator's signature only for the rounds in its own notes, and it had none. The checkpoint names a round too, but the loop had stopped
refusing on that account.

## The fix

If the cluster is said to be restored to before the round of the model or of its checkpoint, the loop wants an operator's signature that this round is lost. It waits
until then, and logs why. A bank that has neither notes nor a checkpoint cannot tell, as before.

## The tests

In `python/tests/frameworks/test_loop_loses_nothing.py`, `test_a_bank_that_has_kept_only_its_head_takes_no_nodes_word_of_a_restore` fails without the fix.
`test_a_bank_that_has_kept_only_its_head_goes_on_after_a_true_restore` shows that an honest restore stops nothing. The case with a lying proxy was run again by hand, and passes.

## What it cost

One more call when a bank catches up after a restore that has lost its round.

## The attack

An independent check ran the case with the lying proxy again, and the bank refuses. It then looked for an honest restore in which the signature never comes. It abandoned more
rounds than the cluster retains, and restored a second time from a backup of the restored cluster. Banks with their notes, and with only their heads, caught up
each time, from a backup with a round and from one with none. It found no fault.
