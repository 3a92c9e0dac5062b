# Bug 643: the mark for slowness comes off a node that is still starved

Status: open. No fix has been tried yet.

An independent tester of stalls found it at 52238234. It breaks no listed promise, and costs seconds each time. No receipt is lost, and no sum is wrong.

**The steps.** A site gets almost no processor time while the nodes are full. Its nodes are marked, cleared and marked again.

**The cause.** An idle node passes its trial however starved it is, and the node that clears a mark need not be among those that hear its health.

**The fix to try.** Ask the node before any mark comes off it.

**The test** that is expected to fail is `TestNoMarkComesOffANodeThatIsStillStarved`.
