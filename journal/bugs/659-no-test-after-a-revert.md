# Bug 659: after a revert, a later round is adopted with no test

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. A bank that was down during a revert loaded a spoiled later round, and `accept` was never called.

**The cause.** The test was skipped whenever the bank's own round was discarded.

**The fix.** The bank first goes to the round that the operators named, and judges the later one against that. See [the design](../one-state-for-a-base.md).

**The test.** `test_the_round_after_a_revert_is_judged`.

**The cost.** One more download for such a bank.
