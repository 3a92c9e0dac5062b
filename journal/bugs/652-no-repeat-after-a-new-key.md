# Bug 652: a `Statistics` call cannot be repeated after a new key

Status: fixed.

An independent tester of the clients found it at 52238234. The same rows got `Duplicate`, as if they were others.

**The cause.** The bank compared the values only under the key that it would use now.

**The fix.** For integers it compares under each key that the round may have had.

**The test.** `test_a_call_can_be_repeated_in_another_order_and_after_a_new_key`.

**What it cost.** Nothing.

**The attack.** None has been made yet.
