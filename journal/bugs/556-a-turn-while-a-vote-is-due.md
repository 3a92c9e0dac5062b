# Bug 556: `await-turn` returns while another node awaits its vote

Status: fixed.

An independent tester of the fixes saw that once, on four nodes, while the other node's `/readyz` said so. A restart then could cost the ledger its quorum for a while. We did not repeat it on real processes.

**The cause.** The turn went by each node's role. A node that is due a vote, and runs no member yet, has the role of any spare. A node whose notes are damaged passed for well too.

**The fix.** A node's health has the optional field `awaits_vote`, which both `/readyz` and the turn read, and the turn also waits for damaged notes. `TestNodesRestartInTurnAndOnlyWhileAllAreWell` has both cases. The fix has not been attacked.
