# Bug 657: a revert leaves the poison in a layer that a new shape added

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. The layer's scale was 0.01 from the discarded round, and not 1. The loop sent it.

**The cause.** What a round lacks was filled in from the present base, which was the discarded one.

**The fix.** The first values of added tensors are kept, encrypted, in the file `.added`. Every round that lacks them gets those. See [the design](../one-state-for-a-base.md).

**The test.** `test_random_histories.py`.

**The cost.** One copy of the added tensors, on disk and on the loop's shelf.
