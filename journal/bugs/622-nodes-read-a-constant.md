# Bug 622: a node's kit gives the values of a small constant

Status: fixed.

An independent tester of secrecy found it at 52238234, by solving the layout's three CRCs for two limits.

**The cause.** The layout had unkeyed digests, and any digest of a few values can be searched. So could those of frozen scalars.

**The fix.** The dealer draws a `layout_secret` for the banks and operators. In the kits of nodes, holders and readers, and in every order, all digests and samples of a layout are encrypted with it.
Keyed hashes would have had to reach every comparison. Encryption needs only the two places where a layout is read, and fits an entry of the context, so no format changes.

**The test.** The script `sealed-layout`.

**What it cost.** An answer to a bank or an operator must now be kept from the nodes. A program of 0.1.0 sees no digest in such an order, and checks none.
**A federation that 0.1.0 dealt has no secret,** and its new orders stay readable until its authority, operators and banks all add the same field by hand. Nothing that they already share is hidden from the nodes.

**The attack.** An independent tester of the operator's tools found that two operators could no longer agree on a new shape, since each one's order had another random nonce. The nonce is now a keyed hash of the text (`TestTwoOperatorsSealALayoutAlike`).
