# Bug 297: Four nodes count as five while one is replaced

Status: open.

**How it showed.** Seed 5620507 of the simulation stopped for good, at 4ad4661f. One node of four was drained and removed in an open round. Another was then paused, and the replacement joined.
The three that worked had the whole sum, but did not sign it (§F4, §F19, §A2). No receipt was lost.

**The likely cause**, from the trace and the code. `Roll.WasLarge` adds the nodes that have left to those that are there now, the replacement included.
So [the rules for five](../departures.md) applied to a cluster that never had five. The drain had ended under the rules for four, with no depositions, so the signers waited for the paused node.

**What should end the wait** is to bring that node back, or revoke it. Neither was tried.

**A fix** would leave out the nodes that joined after the departure. It needs a proof of that order which one lying node cannot forge.

**To see it:** `go test ./lab/simulation -run 'TestSeeds$' -first 5620507 -seeds 1`.
