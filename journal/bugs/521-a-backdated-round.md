# Bug 521: A backdated round or order revives an expired key

Status: partly fixed.

**Who found it.** [The security review](../security-review.md), by a model. It is K15 in the list of known bugs.

**How it showed.** A node has the key of a bank whose certificate expired long ago, and which nobody revoked. It dates the open round before the expiry, and files an update as that bank.

**The cause.** A receipt is judged by its round's opening, so that one which has passed always will. The opening is one node's word.

**The fix.** A node notes when it saw a round closed. If a later round is dated over an hour before that, the node judges its receipts by that time, less the hour, and signs nothing if one fails.
A clock can only make a node refuse, and only a certificate that has expired by that clock.

**What is left.** A bank's key still serves until a round has closed an hour after its expiry, and with a signer that has seen no close since, as after a new disk.
To such a node, the receipt looks like one that was given in time while it was away. It could ask the others when they last saw a close, or wait. That was not built.

An operator's order is the same in every case. A node that returns, or a bank, must accept an order that was given in time while it was away, and all must agree on the chain.
To tell the two apart, orders would need the signatures of nodes that saw them filed, which stored orders lack. So a fix is known, and needs a new format. It was not tried for lack of time.

**The test** is `TestABackdatedRoundRevivesNoExpiredKeyOfABank`. `TestABackdatedOrderRevivesNoExpiredKeyOfAnOperator` is expected to fail.

**The cost** is one more number in a note that is written at each close anyway.
