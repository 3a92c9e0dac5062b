# Bug 600: the audit log misses orders after a restore, and those of a removed model

Status: fixed.

An independent tester of the operator's tools found it at 52238234.

**The steps.** A log that had rotated got no line for the resume, or for a revocation after it. A node that was away while a model was reverted and removed never recorded that model's orders.

**The cause.** Orders below the lowest number in the files were taken as rotated away, although a restore gives those numbers to new orders. And only a running model's chain was followed, and a removal deleted it.

**The fix.** Only an order of the present chain shows what has been rotated away. A removed model's orders stay in the ledger, and each node checks and records those that it lacks.

**The test.** `TestOnlyOrdersOfTheSameChainCountAsRotatedAway`, and `TestRecovery/a-model-is-removed`.

**The cost.** The ledger keeps a removed model's orders, as it keeps the first model's.

**The attack.** An independent tester of the fixes tried it on the real programs, and it held.
