# Bug 640: one dead node keeps a bank from the receipt that it missed, though the round has published

Status: open. No fix has been tried yet.

An independent tester of the record of calls found it at 52238234. It breaks §Q5. No receipt is lost, and no sum is wrong.

**The steps.** A bank is killed just before it keeps its receipt, and the round publishes and retires. One node dies. The same `submit` then fails as `unavailable` until that node is marked down, which takes `replace_after`.

**The cause.** The bank wants three disks to sign afresh, and a retired round moves only off a node that is marked down.

**The fix to try.** Return the receipt once the signed manifest lists the bank.

**The test** that is expected to fail is `TestAMissedReceiptOfARetiredRoundDoesNotWaitForADeadNode`.
