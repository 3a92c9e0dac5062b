# Bug 277: One node can close a round early, once it has its quorum

Status: open.

**How it showed.** §Q2 says that one lying node cannot close a round early, and SECURITY.md that it can. Five nodes had a round with a deadline of an hour, and receipts from four banks of eight, which was the quorum.
With one node's kit, the check wrote a deadline of 1 s into the round's record. The round published, the fifth bank got `round_closed`, and no node set `sealedsum_ledger_tampered`.
The sum was the true one of those four, so promise 12 held, and no receipt was lost.

**The cause.** Any node can write to the ledger, and the others take the deadline from the round's record.

A node that only lies about the time cannot do this. An honest node closes a round only when its own clock and a neighbour's have both reached the deadline, and it moves its own forward only to the second-highest age that it hears.

**A possible fix**, not tried. A node would vouch for a round that lacks a bank only once its own timer has reached the deadline in the signed orders. That makes an early close gain no time.
To let the other banks in, a close would also need two nodes' signatures.

**The test** is the case `a-node-that-forges-the-ledger-closes-no-round-early` in `lab/promises`, which fails.
