# Bug 661: the first round of a new shape passes the default test

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. A base with a mean weight of -4 was adopted.

**The cause.** Samples of different lengths had a distance of 0.

**The fix.** The sample is kept by tensor. Those that both shapes have are compared, and added ones with their first values. See [the design](../one-state-for-a-base.md).

**The test.** `test_the_default_rule_holds_across`.

**The cost.** None.
