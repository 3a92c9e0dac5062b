# Bug 562: `recover --disks-are-current` is taken although the kit has seen later rounds

Status: fixed.

An independent tester of the operator's tools put an old disk back beside a node that had been off, and said that the disks were current. The same kit had seen round 5 open. The ledger went on from round 2, which then published again with other banks.

**The cause.** The command compared the kit's rounds with the nodes' only for `--missed-nothing`.

**The fix.** It compares them for every recovery that claims to lose nothing, and then offers only a first round. Nodes name their founding, so that the rounds of a trial with the same kit do not count.
The script `an-old-disk-that-the-kit-knows-of` failed before. The tester's case is now refused, and its control goes on.

**The cost.** One more optional field in a node's standing. A kit that has not seen the later round still cannot notice, and nor can `sealedsumd override`.

**The attack.** An independent tester found that the fix refused a true word. A node had been off while a model played on and was removed, so it alone still named that model, at an old round. The command then offered only a first round, which gives up the open round.
Only the models of the node with the newest log now count. `TestOnlyWhatTheNewestLogShouldHaveCountsAsMissed` failed before.
