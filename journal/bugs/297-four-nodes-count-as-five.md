# Bug 297: Four nodes count as five while one is replaced

Status: mended.

**How it showed.** Seed 5620507 of the simulation stopped for good, at 4ad4661f. One node of four was drained and removed in an open round. Another was then paused, and the replacement joined.
The three that worked had the whole sum, but did not sign it (§F4, §F19, §A2). No receipt was lost.

**The cause.** `Roll.WasLarge` adds the nodes that have left to those that are there now, the replacement included.
So [the rules for five](../departures.md) applied to a cluster that never had five. The drain had ended under the rules for four, with no depositions, so the signers waited for the paused node.

The status said "about to publish", because it came from the replacement, which knew nothing of the departure.

**The fix.** A node that sees another leave a cluster of fewer than five notes that on its disk, and never counts that one again. It needs nobody's word, and a node that joins later takes that of two others.
Each node's health now names whom it waits for, and the status passes that on.

**Not chosen:** to leave out the nodes that joined after the departure. After an empty disk all seem to have, and their own word may be the liar's.
For the same reason a node notes nothing of a departure from before its start.

**The tests** are in `witness/replaced_test.go`, with those of [the other waits that were ended](../departures.md#waits-that-safety-did-not-need).
