# Bug 145: The privacy budget undercounted when the noise changed between batches

Status: fixed for restored files. A program that draws each batch and then trains on as few other rows is still not noticed.

## How it showed

An independent tester of the clients found it, by stepping one of Opacus's noise schedulers with each batch. After one epoch `Budget.spent` was 0.257 of a budget of 1,
and Opacus's own accountant said 2.047. There was no error (§B10).

## The cause

`Budget.batches` paid for all its steps at the noise of that moment, and nothing held the optimizer to that. Nor did anything count the steps that it then took.

## The fix

The function that adds the noise now knows the last payment. It raises `BadRequest` for a step with less noise, or for one step too many, before any weight changes.
A schedule of noise still works if `batches` is called again after each change.

## The tests

`test_no_step_is_taken_with_less_noise_than_was_paid_for` and `test_no_more_steps_are_taken_than_were_paid_for` in `python/tests/frameworks/test_privacy.py`. Both failed without the fix.

## What it cost

A call of `batches` with another noise or sample rate forfeits the steps that are left of the one before.

## The attack

An independent check reran the first tester's case, which is now refused. It found that an honest program was refused too: one that called `batches` twice,
and then took all the steps that it had paid for. Steps that are left now carry over if the noise and the sample rate are the same.
`test_steps_that_were_paid_for_in_two_calls_can_all_be_taken` failed without that. By reading, the guide and the example take one step for each batch. It did not try distributed optimizers.

A second independent check read the carry-over and ran its test. A step carries over only for the same optimizer, noise and sample rate, and only after the new payment is saved. It found nothing.

## Other batches, and an old file

Each step now uses up one batch that the budget's sampler has drawn, and must have no more rows than that, over all its parts. So a second step on one batch is refused, and so is a loop over another loader
(`test_paid_steps_are_taken_on_no_other_batches`). A program may leave rows out, so one that draws each batch and then trains on as few other rows is not noticed. A loader's persistent workers start anew at each call of `batches`.

The account is also written to `privacy.spent`, outside the folder of checkpoints, and the longer of the two counts (`test_an_old_copy_of_the_budget_refunds_nothing`).
An old copy of the whole state folder still forgets. Steps whose update never left the bank have no trace elsewhere, so that run and one without them look the same. The cluster's manifests could show some of the others, which was not built.
`test_an_old_copy_of_the_whole_state_folder_refunds_nothing` is expected to fail.

## A new budget, and a loader's workers

An independent tester who attacked those fixes found two holes. `Budget.create` erased `privacy.spent` if `privacy.budget` was lost, and is now refused
(`test_a_new_budget_does_not_erase_what_a_lost_one_had_spent`). And batches that a loader's workers had drawn ahead paid for up to four second steps.
A batch now counts only once it is handed out (`test_batches_that_workers_draw_ahead_pay_for_no_step`). Both tests failed before. The cost is that the loader's `in_order=False` has no effect.

## An old state folder, and an old machine

The account now has a third copy, in the user's own folder, so an old state folder refunds nothing, and that test passes. If that copy is old too, a program's first `batches` looks for published rounds of its model that list the bank,
and of which the state folder has no signed update. It then refuses until `Budget.add_forgotten` has been told of their steps (`test_a_machine_that_is_restored_whole_trains_only_once_its_steps_are_recorded`).
That costs one call for the status in each process, and `Budget.create` needs the cluster too. Steps whose update is in no published round, and those of another model until that trains, have no trace there.

An independent tester copied a backup over the folders, without deleting them first. That replaced all three files, and left the newer receipts, which switched the check off. One more copy now has its number of steps in its name,
so no old file replaces it (`test_a_backup_that_is_copied_over_all_files_refunds_nothing`).
