# Bug 610: A new bank cannot fetch the older retained rounds of a model of differences

Status: fixed. It was T7 in [the weakened promises](../weakened-promises.md).

A check of the promises found it, and an independent reviewer of 0.1.0 noted that the known issues left it out.

**How it showed.** A bank with no state got `expired` for up to half of the rounds that the status listed as retained. Nor could the model be reverted to them.

**The cause.** Rounds expired one by one, the oldest first. The first to go after a snapshot broke the way from that snapshot to all the rounds before the next.

**The fix.** By [one rule](../what-must-be-kept.md), those rounds expire together, once the last of them is past its retention.

**The tests.** `TestEveryRetainedRoundCanBeRebuilt`, and `TestTheRoundsBetweenTwoSnapshotsExpireTogether` for the bound on what is kept.

**The attack.** An independent tester lost a reverted model by raising the retention and lowering it again, beside a keeper with a slow disk. This fix had brought that in, and no release had it.
The rule's page has the cause and the mend, and `TestALongerRetentionDeletesNoSnapshot` is its test.

**The cost.** The nodes and a backup keep up to half as many rounds again as `retain_rounds`: up to 16 in place of 12. `sealedsum plan` allows for that.
