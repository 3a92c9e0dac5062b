# Bug 645: revoking a bank whose weight the open round needs strands its receipts

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It breaks §Z33, and takes no fault.

**The steps.** Five banks have caps of 1,000, and none may have over a third of the weight. The open round has receipts of 1,000, 250 and 250, so it needs both other banks. One of those is revoked with no flag and no warning, and the round can only be abandoned.

**The cause.** The check looked at the weights only if the revoked bank was the last one missing.

**The fix.** A round needs a bank if its terms can be met with that bank's weight, and not without it, even if every other missing bank declares the weight that helps most.
The other banks may then still declare less than their caps, which nobody can know beforehand.

**The attack.** An independent tester of the fix found two holes, which 0.1.0 has too. The check passed over least weights, so a large bank could be revoked when only small ones had receipts. And with several groups it depended on which node answered.
There is now one rule for quorum and weight, and the node reads every group's receipts from the ledger. Both scripts pass.

**The test.** `TestARoundNeedsABankWhoseWeightNoOtherCanMakeUp` compares 3,000 random rounds with a search of every weight that the missing banks may declare.

**The cost.** Each revocation reads the open round's receipts, and passes over the roster once for each least weight at most.
