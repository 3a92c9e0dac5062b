# Bug 615: sites that return get only some shards back, and others stay in one site

Status: fixed.

An independent tester of the core found it at 52238234. It breaks §F28 and §N32, and loses a published round if that one site is then lost.

**The steps.** On seven nodes in sites of 3, 2 and 2, two sites stop and come back. Three of 21 shards then have all their replicas in the first site, and the round publishes and retires like that. The status says `complete`. With that site's disks the round is gone.
One site's return was enough to leave 4 of 18 shards without it.

**The cause.** Two rules gave a returning node work, and the first disabled the second. Clearing a mark balances the load, with no regard for zones. Spreading then used only nodes that had no shard at all, and there were none.
It also had a cap for each node, which never ended, and looked only at a retired round's last shard.

**The fix.** One rule: a shard that lacks a zone which works gets that zone's least loaded node. [The decision](../every-zone.md) has the options. Rounds that 0.1.0 left so are spread when the nodes are upgraded.

**The test.** `TestEveryShardIsInAsManyZonesAsWorkAfterAnyMarks` plays 400 random histories of marks on eight kinds of cluster, and checks the open round and a retired one against a count of its own.

**The attack.** An independent tester of the fix found one more way, which 0.1.0 has too. A node that had no room for one of two models' rounds kept that mark once the round had retired, so the round never came to its site.
A node now takes its mark off any round for which it has room (`TestANodeWithRoomTakesItsMarkOffARoundThatHasEnded`). That tester's script passes, with one short site and with two.

**The cost.** Nothing on the main path of a healthy cluster, which looks at the retained shards once for each new head. A site that has only one working node gives it a copy of every shard, in every group.
