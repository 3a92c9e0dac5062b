# Bug 439: One node puts an order off

Status: fixed.

**Who found it.** The second and sixth attacks, by models. It is K16 in the list of known bugs.

**How it showed.** A node told the operator that round 1,000 was the newest, filed the signed order itself, and answered "from round 2". A stricter quorum, new terms, a cap, a key or a revocation then counted only from round 1,001.

**The cause.** An order applies from the round after the newest that it names, and the operator had that from one node.

**The fix.** The operator signs only a tip that [two nodes give](../two-words.md). The sixth attack had objected that the liar can forge the head, which both would repeat.
So they give it only if the latest round has its vouchers, and an operator has given up every round between that and the newest.
A revocation must not wait for that. If two nodes do not soon agree, it is given on one node's word and then again on that of two, and the earlier moment counts.

**A second fix** closed two ways round that.

- A forger wrote that the cluster was restored, with a far first round. A node now believes that only if its disk or its voter knows of the restore, and the model is older than that.
- The revocation of a node, an operator or a serial number was signed for a forged head, or the forger could have prevented its own. Nodes now give a tip that ends where the signatures do, and take a revocation for that.

**The tests** are `TestOneNodeCannotPutAnOrderOff` and `TestNoOrderIsSignedForAForgedHead`. The first replaces `TestOneNodeCanPutAStricterQuorumOffButTheLogShowsIt`, which asserted the bug.
`TestAForgedRestoreCannotPutAnOrderOff` and `TestAForgedHeadNeitherPreventsNorPutsOffARevocation` are for the second fix.

**The cost.** Those orders make one or three more calls, and wait while the head is forged.
