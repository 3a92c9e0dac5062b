# Bug 377: A bank that has lost its checkpoint goes on with an untrained head

Status: fixed.

**Found by** an independent tester who followed leads from reading the code ("leads 15").

**How it showed.** A bank with three receipts missed a round, lost its checkpoint, and trained on with a new head.

**The cause.** Only the latest manifest was asked whether the bank was new.

**The fix.** The model's receipts are asked too, also before any round has published.

**What it cost.** A bank that has only used `submit`, and then starts a training loop with a head, must pass `restore_head=False` once.

**The test** is `test_a_bank_with_a_receipt_is_not_new_even_if_no_published_round_has_it`.
