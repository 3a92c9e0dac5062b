# Bug 595: a withdrawn proposal stands again after a restore

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It lets one operator do what needs two.

**The steps.** One operator proposed to revoke a bank, and withdrew that after the backup. After a restore, the other operator's `revoke` took effect at once.

**The cause.** The backup's chain has the proposal, and nothing brought the withdrawal back. The same held for a proposal that had been used, and for proposed terms.

**The fix.** Nodes take no new order on a proposal from before a restore or a recovery, and list none. A chain that already has such an order stays valid. For the same reason they take no new order with the authority's permit in place of a proposal: that is only for the orders with which a restored ledger begins, and a retired authority's permit had still counted.

**The test.** `TestRandomRestores`, and `TestRecovery/what-the-operators-last-meant`.

**The cost.** Operators must propose again after a restore or a recovery. A compromised node can still file an order with such a proposal itself, since the older chains must stay valid.

**The attack.** An independent tester of the fixes tried it on the real programs, and it held.
