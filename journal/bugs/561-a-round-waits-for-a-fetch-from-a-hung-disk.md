# Bug 561: A round waits ten minutes for a fetch from a hung disk

Status: fixed.

The final check found it, in seed 83013572 of the simulation at 3f7b5c18. It has not been shown on real processes. One of four disks hung, and its node was marked down. The closed round did not publish in three minutes.

**The cause.** The third replica asked for a partial sum that the other two had just replaced, and so came to ask the node with the hung disk. That took the call and never answered. After 30 s the replica took this for a slow link, allowed its fetches ten minutes, and asked the same node for an earlier sum. A round now waits for its third copy, so this held up every bank.

**The fix.** A node whose disk has finished no read for 10 s refuses such calls as `unavailable`. It already calls itself unfit then. The test is `TestANodeWhoseReadsHangDoesNotKeepAnotherWaitingForAFile`, which failed before, and the seed passes.

Seed 84000547 then showed the same wait with a paused node. Real nodes give up such a call when a ping fails, which the simulation does not model. Still, a node that is marked down no longer gets the ten minutes. `TestANodeThatIsDownIsNotTakenForASlowLink` failed before, and that seed passes.

**The cost.** If only a node that is marked down has a file, and its link needs over 30 s for it, the fetch fails until that node is marked up.

**What is left.** A call that arrives in the first 10 s of the hang still waits for its limit. That is 30 s, or ten minutes if another fetch of that node has run out of time in the last ten.
