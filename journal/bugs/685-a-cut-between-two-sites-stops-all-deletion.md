# Bug 685: A cut between two sites stops all deletion, and planned disks fill

Status: fixed.

An independent tester of the room on disks found it in 0.1.0.

**The steps.** Six nodes in three sites have disks of the planned size. The traffic between two sites is dropped, so one of them sits out. No piece of the open round was then deleted, and disks were full at about 50 receipts of 60.

**The cause.** A sum took the place of its pieces only once it was signed in every site that had a node which was not marked down. A site that sits out is marked quiet, and never down. It has no shard, so it can never sign.

**The fix.** Only sites that take work in the round count. The node still has the sum on its own disk, so a deletion takes an update off no disk and out of no site.

**The test.** `TestASumReplacesPiecesOnceItIsInAllTheSitesThatTakeWork`.

**The cost.** None.

**What is left.** The tester also saw pieces of published rounds stay during a cut, and did not trace that.
