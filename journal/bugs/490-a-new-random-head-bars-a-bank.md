# Bug 490: After one failed task, a new random head bars its bank

Status: fixed.

**Found by** a second independent tester of the clients (`flower_new_head_bars_the_bank`).

**How it showed.** With `restore_head=False`, a first task failed, and every later one raised `CheckpointError`.

**The cause.** The first task saved its untrained head, and counted that as the run's reset. The next process drew another head, which was taken for another pretrained model.

**The fix.** The reset counts as done only once a trained head is saved, in FLARE too.

**The test** is `test_a_failed_first_task_does_not_bar_a_bank_with_a_new_random_head`.

**What it cost.** Each such failed task leaves a copy of its untrained head.
