# Bug 500: A loop waits for good if it lacks the base of a lost round

Status: fixed.

An independent tester of the operator's tools found it. After a reshape and a restore, every loop was told `stale` and waited, also after a restart.

**Causes.** No bank could open its state of the lost round, which is [bug 460](460-a-new-key-and-a-restore.md). And a loop took that refusal for a missed round, so it waited for one that needed it.

**Fix.** The client marks this refusal, in a way that no node can. The loop then drops its last update, and goes on from the restored round. If the backup has no round, it asks for a restart, which begins from the initial weights.

**Test.** `test_a_loop_without_the_lost_base_goes_back_to_the_backup`.

**Cost.** Such a bank loses its training since the backup, and trains from a base that it has trained from before.
