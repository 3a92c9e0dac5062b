# Bug 170: The same as bug 168, found a second time

Status: mended.

This is [bug 168](168-fedadam-after-a-restore.md), which has the cause, the fix and its cost. An independent tester of the clients had suspected it, and it was reproduced from [that lead](../testers-leads.md):
a bank trained five rounds with FedAdam, the cluster was restored to round 1, and the base fell from 7.5 to 2.1.

`test_a_bank_that_restarts_after_a_restore_keeps_its_fedadam_training` in `python/tests/frameworks/test_loop_loses_nothing.py` is that case, and fails without the fix.
