# Bug 512: A keeper that could not read its pin holds up every drain

Status: fixed.

**Who found it.** An independent tester of the operator's tools, on real processes.

**How it showed.** In a model of differences, a node whose reads failed could not be drained. After a passing fault, `status --reread` never ended. Both named a healthy node.

**The cause.** A keeper that handed its snapshot over kept its doubt about the pin, and nothing cleared that. The others waited to hear what it had.

**The fix.** The doubt ends with the snapshot. It costs nothing.

**What is left.** A node that starts with an unreadable pin may have the only new snapshot, so the others still wait until it is marked down or revoked. The tester also saw `/readyz` flap on such a node, which was not looked into.

**The test** is `TestAKeeperThatCouldNotReadItsPinHoldsUpNoLaterDrain`.
