# Bug 656: a revert that corrects a revert does not bring the head back

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. After reverts to round 1 and then to round 5, the bank had round 5's base with round 1's head. A tester of the operators' tools found the same.

**The cause.** The head changed only if its own round was discarded.

**The fix.** The bank notes the latest round that it has left. If any round up to that is no longer discarded, it goes to the named round as after any revert. See [the design](../one-state-for-a-base.md).

**The test.** `test_random_histories.py` reverts to discarded rounds.

**The cost.** None on the main path.
