# Bug 663: a declined round stays in a layer that acts on `eval()`

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. The frozen weights under an adapter that folds itself in were off by 67.

**The cause.** The modes were put back as flags, without `train()`. The good adapter was then loaded while the bad one was folded in.

**The fix.** Modes are put back with `train`. Such layers are also unfolded while the loop loads, saves or compares, which mends a `train` that ends in `eval()`. See [the design](../one-state-for-a-base.md).

**The test.** `test_merging_and_unmerging_changes_no_frozen_weight`.

**The cost.** A walk over the modules at each load.
