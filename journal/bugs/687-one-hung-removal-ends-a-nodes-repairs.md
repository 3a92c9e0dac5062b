# Bug 687: One hung removal ends a node's repairs, and no round retires

Status: fixed.

An independent tester of the core found it in 0.1.0.

**The steps.** The one call that removes a round's pieces hangs, at a node that keeps manifests. The node stayed ready and unmarked. It repaired nothing and stored no manifest, so no round retired, and the disks filled.

**The cause.** One loop repairs, stores manifests and deletes, and it waited for each removal. The removal of a folder was not timed, since no sum or result waits for it.

**The fix.** The loop waits 10 s for a round's deletion, and then leaves it running and goes on, also with other rounds' deletions. A removal that has taken five minutes makes the node unfit, as a hung write does after one.

**The test.** `TestARemovalThatHangsHoldsUpNoRepairAndShowsInTheHealth`.

**The cost.** A goroutine for each deletion. The five minutes are not measured: they are meant to be far beyond what the largest round's folder takes.
