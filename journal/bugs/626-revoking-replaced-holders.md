# Bug 626: revoking key holders that a new key has replaced strands the open round's receipts

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It breaks §Z33, and takes no fault.

**The steps.** Round 2 is open with two receipts, under four holders of which three must take part. A new key replaces two of them, and both are then revoked, with no warning. Round 2 is still under the old key, so it can only be abandoned.

**The cause.** The command counted the seats of the next round's key. It also passed over a round that had closed and was waiting for its holders.

**The fix.** The node answers for a holder as it does for a bank, from the record of the round under way, open or closed.

**The test** is `TestARoundNeedsTheHoldersOfItsOwnKeyUntilItHasTheirSums`.

**The attack.** An independent tester of the fix found that a node of 0.1.0 does not give that answer, so that the new command stranded receipts which the old one had spared. The command now also counts for itself while the round's holders are the present key's.
That tester's script passes. Two cases, a holder that an added model needs and one that was away during the uploads, held.

**The cost.** None on the main path.
