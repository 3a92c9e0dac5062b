# Bug 546: A receipt comes on two disks while four nodes work

Status: partly fixed.

**Who found it.** An independent tester of the core, on real processes.

**How it showed.** Two of five nodes had been short of room earlier in the round, or on one side of a cut. Both were well again when a third died. A bank got its receipt on two disks, and losing those lost the update. A round could also take no upload although three nodes had room.

**The cause.** Such nodes were marked in the round's record, and a marked node did not count as a third disk. It took the mark back only if it still had a shard. Nothing took back the mark of a cut.

**The fix.** A cut now has a mark of its own, which only moves shards, and only while three other nodes work. A node without shards takes back the mark for lack of room once it could hold any other node's share.

**What is left.** That takes up to a second. A node with room for less than such a share stays marked until it is given shards again. And with three of five marked, a shard can have two marked replicas, and take no upload.

**The tests** are `TestANodeOnProbationWorksAtOnceIfItIsNeeded` and `TestANodeWhoseShardsHaveMovedCountsAgainOnceItHasRoom`. The tester's two scripts for the loss gave the right average, once each.

**The cost** is one optional field in a round's record.

One case of `TestAShardMovesToTheOnlyTwoNodesThatHaveRoom` is expected to fail, for three marked nodes of five.

A later tester showed the same stop with two marked nodes of four, on real processes. [A patch](../two-with-room.patch) moves every shard to the two that have room, while all nodes take work.
That test then passed, but in one run of the tester's case the upload still ended as `overloaded`. So the patch was left out.
With all nodes in one zone the case passes, with or without it. In the tester's, the two with room share a zone, and by reading `AreEnoughCopies` then wants a marked node's ack.

By reading, nothing takes back a mark in a round that has published and has yet to retire. [Bug 566](566-a-retired-round-keeps-its-marks.md) was the same in a retired one.
