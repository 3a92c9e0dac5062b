# Bug 581: A revoked operator's orders outlast its recovery, and delete a model or stop the cluster

Status: partly fixed.

An independent tester of the operator's tools went on from [bug 522](522-a-revoked-operators-recovery.md), with five nodes. Two had missed an operator's revocation, and obeyed its `recover`. Two nodes are enough to take orders, so it gave some. Then the other three started.

| its order | what followed |
| --- | --- |
| `model remove` | A minute after the two had rejoined, they deleted that model from the true ledger, with a published round and two receipts |
| `settings` | All five nodes served no bank, and said that another node has another order. The status called them all well |
| revoking the other operator | The two never gave up its ledger, and the three stayed unready |
| revoking two true voters | Those exited at every start, and the ledger had no quorum |

**The cause.** A misled node sets its ledger aside, but keeps its own copy of the orders, as it must against any forged ledger. And it deleted a removed model on that copy's word alone.

**The fix, for the loss.** A node deletes a removed model's files and records only once the ledger has all of its orders, and no recovery or restore awaits the authority's confirmation, which a revoked operator cannot get.
In the tester's case both models then kept their rounds and receipts, once the two disks had been emptied. So did one run with `--retain-rounds 1 --expire-now` as the order; nothing was changed for that one, and why it deletes nothing was not looked into.
`TestOnlyAnOrderThatTheTrueLedgerHasDeletesAModel` fails without the check.

**The cost.** A model that is removed between a restore and its resume keeps its files until then. The fix has not been attacked.

**What is open.** The three stops. The misled node could drop the orders that it took from that operator since the recovery. There was no time: that is a new way for a node to give up signed orders, and it needs an attack of its own.
It would not end the third case, in which each side has revoked the other's operator. `TestAMisledNodeGivesUpARevokedOperatorsOrders` is expected to fail.

The revoked operator's other orders, such as `round abandon`, `publish` and `revoke --bank`, were not tried, and banks that read them there may keep them.

**The authority's permit.** Nodes now give up rounds [only with the authority's permit](../permits.md), which an operator that it has struck off cannot get. Two of five cannot recover without giving up rounds, so the tester's case cannot begin.
`TestARevokedOperatorCannotHaveRoundsGivenUp` tests that. The expected failure stays, for an authority that was never told of the revocation, and for two voters of four or fewer, which can recover with no permit.

**Two operators.** Where the federation needs two, [a recovery does too](../two-operators.md#a-recovery), so one revoked operator cannot begin this, whatever the authority knows.
What is left needs a federation in which one operator may act alone, or nodes that have also missed the order that ended that. It is a stop, which the fault model allows a compromised operator. We did not build a way for nodes to drop signed orders.
