# Bug 566: A retired round's marks stop a drain, or end it on two copies

Status: fixed.

**Who found it.** An independent tester of the core, a model, on real processes. It is a gap in the fix of [bug 546](546-a-stale-mark-excuses-the-third-disk.md).

**How it showed.** One node of four, or two of five, had no room for round 1, and had plenty afterwards. A working node's drain then never ended. A dead node's drain ended before its successor had the results, and two lost disks took the published round.

**The cause.** A node takes back its mark only in the round under way. In a retired round it still counted as down, so it got no shards, and was no third disk.

**The fix.** The marks for lack of room and for a cut do not count once a round has retired. A drain always wants three copies, since it ends only while three other nodes work.

**The tests** are `TestARetiredRoundMovesToANodeThatHadSatItOut` and `TestADeadNodesDrainWaitsForANodeThatHadNoRoom`, which both failed before. The tester's two scripts passed on four and on five nodes, once each.

**The attack.** Another tester showed that the first fix caused a loss. A dead node's results went to one that still had no room, though others had plenty, and so stayed on two disks.
A marked node now counts as slow in a retired round, and gets results only if no other can. `TestARetiredRoundMovesToANodeThatHadNoRoomOnlyIfThereIsNoOther` failed before.
Both forms of that tester's script then passed, and so did the first two on four nodes, once each.

That still left results with a marked node after a third one had come back. So a marked node again counts as down while three others are up and not draining (`TestARetiredRoundLeavesANodeThatHadNoRoomOnceThreeOthersWork`).

**The cost.** While fewer than three others can keep them, results can go to a node with no room, and lack their third copy.
