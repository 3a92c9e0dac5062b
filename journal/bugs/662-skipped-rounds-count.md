# Bug 662: skipped round numbers switch the default test off

Status: fixed.

An independent tester of the clients, which was a model, found it at 52238234. After a restore that resumed at round 100, a spoiled round was adopted.

**The cause.** The limits were multiplied by the difference of the round numbers.

**The fix.** They are multiplied by the number of rounds in the lineage between the two bases. See [the design](../one-state-for-a-base.md).

**The test.** `test_the_default_rule_holds_across`.

**The cost.** The lineage is read only if the base would otherwise be far, or is declined.
