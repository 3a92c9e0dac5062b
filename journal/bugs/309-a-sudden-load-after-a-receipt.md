# Bug 309: A sudden load just after a receipt leaves the update on two disks

Status: fixed.

It was the first case of [bug 285](285-slow-sums-leave-two-copies.md), and an independent tester of the whole cluster under load showed it again ("record 3"). An idle cluster gave a receipt and was then saturated. Two disks that were lost 11 s later took the update.

No forecast can know of a load that has yet to come. The fix is that of [bug 307](307-a-receipt-before-the-third-disk.md). `TestSlackHoldsThoughBothDisksSlowJustAfterTheReceipt` and `TestSlackHoldsWhileNodesBecomeSaturated` now look at the disks at the moment of the receipt.
