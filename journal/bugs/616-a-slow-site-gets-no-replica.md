# Bug 616: a slow site gets no replica, so rounds rest on one site

Status: fixed.

An independent tester of the core found it at 52238234. It breaks §F28: no zone gets all three replicas while a node in another works, however slowly.

**The steps.** On five nodes in sites of 3, 1 and 1, one small site is down and the other's link carries 3 Mbit/s. Three or four of eight rounds were published in the large site alone, and stayed there.

**The cause.** A slow link is first marked quiet, and placement takes a quiet node for one that is down. It was marked slow only later, and a slow node was never given a shard of a round that had been placed.

**The fix.** A slow link is not marked quiet if the nodes that would be left are all in one zone. And a shard that is in one zone gets a slow node of another, as its standby.
A node that holds up the receipts can still be set aside as a laggard, since it may be unable to call out at all, and the round would then never end. Its zone gets its copy as soon as that mark has gone or has become the mark for slowness.

**The tests** are `TestTheLastNodeOutsideAZoneDoesNotRestForBeingSlow`, and the random histories of [bug 615](615-returning-sites-get-too-few-shards.md).

**The cost.** While only one quick site works, receipts come at the pace of the slow site's link.
