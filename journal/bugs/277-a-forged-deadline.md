# Bug 277: One node can close a round early, once it has its quorum

Status: mended for the close. A forger can still open a round early.

**How it showed.** §Q2 says that one lying node cannot close a round early, and SECURITY.md said that it can. Five nodes had a round with a deadline of an hour, and receipts from four banks of eight, which was the quorum.
With one node's kit, the check wrote a deadline of 1 s into the round's record. The round published, the fifth bank got `round_closed`, and no node set `sealedsum_ledger_tampered`.
The sum was the true one of those four, so promise 12 held, and no receipt was lost.

**The cause.** Any node can write to the ledger, and the others took from the round's record when it may close, and whether it had.

**The fix.** Each node's view puts the record right (`rules/schedule.go`), and raises the alert.

| field | now |
| --- | --- |
| the deadline, the number of banks in all and in each group, those revoked | They are worked out from the signed orders |
| the phase | A close that lacks a bank needs two nodes' signatures that their clocks have reached the deadline. Without them the round is still open, and takes receipts |
| the heaviest weight | With one group, it is at most that of a receipt. With several it can still hold a round up |
| the key, the terms, the low bits, the earlier manifests, the place in the orders | Nodes already refused to vouch if those were wrong |
| the placement, the times, the salt | They are still one node's word, and do not decide who is in a round |

The closer already asked a neighbour's clock, and the signature comes with that answer, so it costs no round trip.
A close that 51b61273 stored has no signatures. The nodes close that round again, with the same statement.

**Not chosen:** only to hold the vouchers back until the deadline. The later banks would still have been refused.

**A wrong first version** judged the close while a starting node had read the round's record and not yet its receipts. That node then opened a full round again. The simulation's seed 7200199 found it.

**What is left.** A forger can open a round before its cadence, or without the operator's order. That round still has its whole deadline.
It can also stop a round, as the fault model allows, and so keep it from closing at all.

**The tests** are in `control/forged_schedule_test.go`, and the case `a-node-that-forges-the-ledger-closes-no-round-early` in `lab/promises`.
