# Bug 437: One node shows an abandoned round as published

Status: fixed, unless every honest node that saw the round publish is out of reach, which is [a limit](../limits.md#c-a-compromised-node-with-the-other-witnesses-out-of-reach).

**Who found it.** The second attack, by a model, which left it as a limit. It is K7 in the list of known bugs.

**How it showed.** A compromised node keeps a round that two nodes have signed from publishing, until an operator abandons it. It then shows the manifest to some banks, which accept it. The others are told `abandoned`.

**The cause.** The vouchers are signed before the publication, and a bank took them for proof of it.

**The fix.** A reader takes "published", "not published" and "abandoned" [from two nodes](../two-words.md). An honest node passes over a record that calls a round published against the head or a signed order.
Nor does it call a round abandoned that it saw published, if the liar sets the ledger back and files an order that it had kept. It answers `unavailable`.

**A second fix.** That defence was one node's memory of its last published round. It failed before the node had noted the round, at a node that was never shown it, and once the next round had published.

- A node now remembers which rounds it has called published. Before it first calls one abandoned, it asks all the others (`witness/fate.go`). One that has called it published says so, and the rest never will.
- A node signs for no round that passes over one which it saw published.

The first version of the second rule had no exception. But when the ledger has truly gone back, an operator may abandon the lost round, and the node that knew better must sign again (§N15).
So a node gives way if it found the ledger behind at its start, and the order was signed after it had noted the publication. That compares two clocks. If the operator's is ahead, a kept order can pass.

**A third fix.** A forger sets the ledger back and makes the nodes restart, and the operator then abandons the round. Every node and the operator see just what they would after a true loss, in which §N15 wants the rounds to go on.
But they can go on without giving the round up. While the rounds are stopped, a node that is told to abandon one first asks all the nodes which round they last saw publish. If two name that round or a later one, it refuses,
and writes those rounds' records again from their vouched manifests (`httpapi/reinstate.go`), as it does for a record that a forger has deleted. `TestARoundThatWasFetchedIsNotCalledAbandonedAfterItsLoss` was expected to fail, and now passes on three nodes and five.
If no manifest can be had, the order is still refused, and the way on is a recovery or a restore. It costs such an order one survey of the nodes.
The nodes could do this by themselves at their start. That was not chosen, because a ledger that has gone back may have lost more than rounds, and an operator should see that.

**A fourth fix.** That check was made by the node that got the order, so a liar that got it first could file it. And it took two nodes' word, though a bank needs only one honest node beside the liar.

- The check now comes before the operator signs. An order that gives up a round is signed only for a tip that two nodes give, each after its survey. So the liar never gets a signature. The check in the order's own path is deleted.
- One node's word is enough to put a round back, since that needs a manifest which two have signed. Only where no manifest can be had does it still take two to refuse, or a liar could keep any round from being abandoned.
- An order is dated before its tip is asked for. A liar that holds its answer back while the round publishes then has an order from before the publication, which the second fix covers. This point is by reading.

`TestARoundThatWasFetchedIsNotCalledAbandonedIfTheForgerFilesTheOrder` was expected to fail, and now passes, also when only one node saw the round publish. Our first version still signed an order after one node had put the round back, since the others then agreed on the new tip. So they now refuse a round that has published.
Every abandonment and revert now costs a survey at two nodes, which waits up to 2 s for a silent one.

**What was not kept.** One node could also hold out alone. We had first thought that such a node could sign later rounds, and still never call that one abandoned. We tried it, as one more condition in `hearGivenUp`. The test then passed, and so did the others in `client` in which the ledger goes back.
It was not kept. The node forgets it at its next restart, which the forger can cause. Kept on the disk, it would make the round `unavailable` for good after every true loss, and a bank that waits for that round would never go on. Both are by reading.
What a node has told readers is kept only in memory, so one that crashes before it has noted the publication counts as out of reach.

**The tests** are `TestOneNodeCannotShowARoundThatDidNotPublish`, `TestARoundThatWasFetchedIsNotCalledAbandoned`, `TestARoundThatWasFetchedIsNotCalledAbandonedAfterTheNext` and `TestNoTwoNodesTellReadersDifferentFatesOfARound`.
The impostor in `lab/liar` was the only node that its bank could reach. It now has an accomplice that says the same, so that its forgeries still meet the checks that they are meant for.

**The cost** is one more call in each fetch. A node's first `abandoned` for a round waits up to 2 s for a silent node, and needs two others to answer if there are four or more.
