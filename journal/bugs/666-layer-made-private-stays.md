# Bug 666: a revert does not take back a layer that has become private since

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. Its mean scale was 0.13, and had been 1.04.

**The cause.** The old head lacked the layer, and the new shape ignored it in the old average.

**The fix.** It is taken from the named round's average, or from its first values if that lacks it too. See [the design](../one-state-for-a-base.md).

**The test.** `test_random_histories.py`.

**The cost.** None.
