# Bug 686: Saved pieces stay on the disks after a restart, or after their shard has moved

Status: fixed.

An independent tester of the room on disks found both ways in 0.1.0. No update was at risk, but a full node stayed full until the round retired.

**After a restart,** a node did not know which pieces it had, and wrote those in flight again. The pack's index kept only the later record, so the deletion left the earlier one. Of a round of 348 MB, 54 to 231 MB stayed.
A pack now writes no record that it has and that reads back the same. If one does replace another, both are removed together. `TestARecordThatIsStoredAgainLeavesNoSecondCopy` shows both.

**After a move,** the former replica made no more sums of the shard, and a piece goes only for a sum on the node's own disk. 28 to 81 MB stayed.
A former replica that still has pieces of saved entries now copies a sum that three nodes have signed, and then deletes by the usual rule. `TestAFormerReplicaDeletesItsPiecesOnceItHasTheirSum` shows it.

The first attempt deleted on the three replicas' word that they had just read that sum, as for a result that has moved. It needed no room, and passed about 250 seeds.
But §S11 promises that the node's own disk has the sum, and the simulation's oracle needed an exception. So it was dropped.

**The cost.** A write of a piece makes one more look-up in memory. A former replica fetches and keeps one sum for each shard of which it has pieces, usually once. That can be larger than one or two pieces.
