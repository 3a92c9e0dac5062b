# Bug 277: One node can close a round early, once it has its quorum

Status: partly fixed. A forger can still open a round early, but it then closes no sooner. The kits of a trial are a limit.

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

## A proof that was kept

The signature first named only the federation and the round. A second reading suspected that one from a trial with the same kits would do, and a test showed it, with three more ways to close a round at its quorum.

| the forger has | now |
| --- | --- |
| Two signatures from a trial | They name the founding. A node goes by the first that its data folder has known, since the forger can put the trial's into the head |
| Two from another restore or override with the same round numbers | They name the last order before the round opened, which also tells models apart. An abandoned round's number is never used again |
| Two from a round that it opened and took back | They name the manifest before it, and that last order is the operator's `round open`, if there is one |
| None. For a moment it has the head name the next round, which starts every node's clock | A node whose head goes back starts that clock afresh. Before, the true round closed after 0.25 s of its minute |

The nodes' other signatures need nothing. A `stop` can only stop, and must hold in a ledger that has gone back. Those of sums and receipts name the banks' own random updates.

## The kits of a trial

This is 277b in the list of known bugs. Orders, claims and manifests name no founding, so a forger that took part in a trial can show those in a cluster with the same kits.

[`init` now refuses a kit that has run a cluster](198-another-federations-ledger.md#the-sixth-fix). One honest founding voter that refuses is enough, since a ledger opens only once all of them have started. A read-only kit, or a copy from before the trial, knows nothing of it.
`TestATrialsOrderDoesNotPassInAClusterFoundedWithCopiesOfItsKits` is expected to fail.

**Not built:** naming the founding in each order. Today's number is the highest that any founder has drawn, so a forger that is a founder in both clusters can give both the same. And operators take the tip of most orders from one node, which could name none.
A sound fix needs a number to which every founder adds, and that operators and banks pin.

## An early opening

This is 277a in the list of known bugs. A forger opened a round before its cadence, or without the operator's order, and the whole deadline ran from that moment. Punctual banks were refused.

The round still opens, but honest nodes time it from when it was due, and a close needs the signature of one of them.

- With `manual`, the clock stands until an operator has signed `round open` for that round. The alert is raised meanwhile.
- With a cadence, a node starts the new round's age below zero, by as much as the round before lacked.

A node that was away at either opening used to time the round from when it saw it, and so gave the forger its second signature. It now takes the latest moment at which the round can have been due, which is at most one cadence ahead.
It asks the others at once, and two that are further on correct it. `TestANodeThatMissedTheLastOpeningClosesNoRoundEarly` was expected to fail, and passes.
If only one other node answers, a round that lacks a bank closes up to one cadence late. That one may be the forger.

**Not chosen:** two signatures for an opening too. The head names the newest round, and orders, clocks and banks all go by that. It needs a phase "not open yet" in all of them, and stored rounds have no proof.

**The cost.** A node whose clock runs slow holds its own signature back by what it lost in the round before, until two others correct it.

**The tests** are in `control/early_opening_test.go`, `control/forged_schedule_test.go` and `control/replayed_proof_test.go`, and the case `a-node-that-forges-the-ledger-closes-no-round-early` in `lab/promises`.
