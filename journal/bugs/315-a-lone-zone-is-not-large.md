# Bug 315: A node alone in its zone has a large round's sums, and pieces get two copies

Status: fixed.

An independent tester of the whole cluster under load found it ("record 5"). Of five nodes in three zones, one was a replica of every shard, and had 186 MiB of sums. The round was not taken for large, and two disks that were lost 1 s after a receipt took the update.

A round was judged by the mean of the nodes' sums. It is now judged by the busiest node in its own placement, and so is a cluster in `sealedsum plan`. A round may therefore become large when a node fails. The loss itself is gone with [bug 307](307-a-receipt-before-the-third-disk.md), since a receipt now waits for three disks at any size.

`TestANodeThatIsAloneInItsZoneHasAllTheSums` shows it.
