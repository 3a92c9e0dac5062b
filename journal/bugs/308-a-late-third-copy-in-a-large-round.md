# Bug 308: In a large round, a late third copy is passed over and no bank waits

Status: fixed.

It was known from reading as the third case of [bug 285](285-slow-sums-leave-two-copies.md). An independent tester of the whole cluster under load showed it ("record 2"), with 68 million parameters and one slower link. Two disks that were lost 11 s after the receipt took the update.

A replica stopped waiting for a third copy that was late, but the forecast took every piece of a large round for safe. The fix is that of [bug 307](307-a-receipt-before-the-third-disk.md): the wait asks the disks, whatever the size of the round. `TestSlackHoldsThoughALinkOrADiskHasJustSlowed` has a large round for it.
