# Bug 658: a revert of one model sets another back

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. The rounds of the model that nobody reverted held 1, 2, 3, 4, 5, 6, 3 and 4 steps.

**The cause.** The reverted model's old head had the other model's base, and was loaded whole.

**The fix.** Going back loads nothing that another running loop shares, even from a head of 0.1.0. It also passes over heads that were trained beside a discarded round of the other model. See [the design](../one-state-for-a-base.md).

**The test.** `test_random_histories.py`, with two models.

**The cost.** A revert asks for the other model's status.
