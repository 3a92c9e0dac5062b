# Bug 653: `moments` takes the same rows in another order for others

Status: fixed.

An independent tester of the clients found it at 52238234. The repeated call raised `Duplicate`.

**The cause.** The last bits of a sum of floats depend on its order.

**The fix.** Each column is sorted first. If that is refused as a duplicate, the call tries the given order too, in which 0.1.0 may have answered the round.

**The test.** `test_a_call_can_be_repeated_in_another_order_and_after_a_new_key`.

**What it cost.** One sort of each column.

**The attack.** None has been made yet.
