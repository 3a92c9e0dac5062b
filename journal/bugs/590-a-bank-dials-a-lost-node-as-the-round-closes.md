# Bug 590: A bank that dials a lost node just as the last queue ends can be left out

Status: open.

Three of 10,000 banks were left out at ed4ec82b, in a round that lost a site. They had [waited at one lost node after another](../a-crowd-that-waits.md#banks-that-waited-at-a-lost-site), and that is mended.

What remains is one such dial. A bank that a crowd has turned away asks no other node for 15 s, and a dial to a silent node lasts as long. The round waits only 10 s for a bank that no node hears.
So it can close on a bank that came in time, which breaks §Q2. It takes nodes that turn banks away before the handshake, a silent node, and a last queue that ends within those seconds, after the deadline.
The bank is told `round_closed`, and the sum is right.

**The remedy** is a deadline, or a cluster, with which the queues end before the deadline.

Expected to fail: `TestABankIsBackBeforeTheRoundGivesItUp`, in `internal/bank/remote`.
