# Bug 633: one disk is full for half a minute, and the whole cluster stays down

Status: open. Only the advice is fixed: the status quotes the problem of a node that answers, and advises revoking only silent ones.

An independent tester of the limits found it at 52238234. It breaks §F3 and §F9. No receipt is lost, and no sum is wrong.

**The steps.** On five nodes with little room to spare, another file fills one disk for 35 s. The other four are marked full in turn, and stay so after the fault has gone. The status advises revoking them.

**The cause.** A full node's shards move to nodes that have no room for them. Each then waits for the room of that larger share, and the pieces of broken uploads are never deleted.

**The fix to try.** Move a shard only to a node with room.

**The test** that is expected to fail is `TestRoundsGoOnOnceAFullDiskHasItsRoomBack`. `TestTheStatusAdvisesRevokingNoNodeThatIsOnlyFull` passes.
