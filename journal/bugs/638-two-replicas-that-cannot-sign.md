# Bug 638: two replicas that cannot call out stop a small round

Status: open. No fix has been tried yet.

An independent tester of the core found it at 52238234. It breaks §F19. No receipt is lost, and no sum is wrong.

**The steps.** Two replicas of the only shard cannot call other nodes. Every bank gets its receipt, and the round closes, but does not publish while the cut lasts. The status says that their certificates are malformed.

**The cause.** They make the result, and cannot ask two witnesses, so they never sign. No rule counts a replica that has not signed as late.

**The fix to try.** Have a node report a problem once its inquiry has had too few answers for some seconds.

**The test** that is expected to fail is `TestARoundGoesOnBesideTwoReplicasThatCannotCallOut`.
