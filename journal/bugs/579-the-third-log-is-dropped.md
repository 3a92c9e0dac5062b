# Bug 579: A restarted voter of three drops its log before it has the next

Status: fixed.

**Who found it.** An independent tester of the core, a model, on real processes.

**How it showed.** One of three nodes was stopped for 3 s, and lost its vote. On its return it had no log for up to 1.2 s. If the other two lost their disks just then, only a restore was left.

**The cause.** A node dropped its log once two members said that it had no vote, even if no other node had taken that.

**The fix.** It keeps the log while fewer than three others vote. The leader's copy replaces it when the node is a member again.

**The test** is `TestARemovedVoterKeepsItsLogWhileOnlyTwoOthersVote`. `TestOneNodesWordDoesNotTakeALogAway` wanted the log dropped beside two voters, and now has three.
In one run of the tester's case, `recover` offered `--first-round` in place of a restore. It still refuses `--missed-nothing`, rightly, since the other two had gone on alone.

**The cost.** An old log stays on that disk for longer. The fix has had no independent attack.
