# Bug 272: A cluster that has lost nodes for good stops at its next fault

Status: the false status is mended. The wait is a limit: it stops the rounds until an operator acts, and loses nothing.

**How it showed.** At 6eef562e, 10 of the simulation's 2,500 seeds from 91000000 ended with "no progress": a round stayed closed. No seed had another violation.
`go test ./lab/simulation -v -run TestReplay -first 91000091 -replay 3e4091ed448ae474` replays one at that commit. So `make simulate` fails. The seeds that CI plays do not meet it.

**The cause.** [Three witnesses](../three-witnesses.md) count every node that no order has revoked or removed, since the ledger's marks may be a liar's. The simulation loses nodes for good,
keeps at least three, and never revokes the dead. Four of the ten runs were read. Each had five names or more, and three machines left.

| seeds | the further fault | why the round waits |
| --- | --- | --- |
| 91000091, 91000701 | One of the three can reach none or only one of the others | It, or those that it cannot reach, hear fewer than two others, and so do not sign |
| 91001240, 91000479 | Two of the three seem to have damaged notes | Each needs two sound nodes to relearn from, and the dead never answer |

The other six are taken to be of the first kind, because the change below did not end them. 51b61273 needed only two working replicas, and point 5 of the fault model promised that.

**What was tried.** Counting the answer of a node that is itself in doubt ended the two seeds of the second kind, and left eight. It also made the script `five-nodes-bear-a-lost-site.txt` fail,
which asks for a sound answer. It was not kept, since it weakens a rule of safety that nobody had time to argue again.

**Why the wait stays.** A signer that hears only one other node cannot tell that from being cut off with a liar. We considered letting it go by history: stop counting two nodes that were both silent
while it still heard two others. That is sound, since the attack then takes two nodes out of reach. But it helps no node that has restarted with an empty disk, nor one whose peers die together, and it
would quietly take the defence away from every cluster that has left two dead nodes in its list. It was not built.

**The fix.** The status is now blocked, names the silent nodes, and says to bring them back or revoke them (`status/witnesses.go`).
`TestTwoOfFiveNodesSayWhomTheyAwaitAndGoOnOnceThoseAreRevoked` shows on real processes that two nodes take those orders, and then publish. [To revoke only one is not enough](../departures.md).

**The simulation changed too.** Its operator follows that advice (`lab/simulation/dead.go`), but only for a lost machine that the status names, and only while fewer than three machines are sound.
With three, the cluster must still get on by itself. At first nine of the ten seeds passed. In the tenth the third node had a hung disk, and answered the survey but no witness; the status now counts such a node as failing.
All 2,500 seeds then passed, and the operator gave 29 such orders.

Seed 310000189, at a1d9b847, then showed a third kind. Of three nodes one had a damaged note, and another was paused for ever. A node in doubt must hear two others (§F18), so only one worked.
The operator now also ends a handicap, if the status names that node and fewer than two are sound.

## Two of four

An independent tester of the core, a model, silenced the site with two of four nodes. The rounds waited, which is [the price of three witnesses](../three-witnesses.md#four-nodes), but the documents had no exception for it.
They also offered a drain as a remedy, and that is refused while fewer than three nodes work. Only the documents were changed: they now name the site, and the revocation, as the status already did.
