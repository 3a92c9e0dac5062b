# Bug 272: A cluster that has lost nodes for good stops at its next fault

Status: open. It stops the rounds, and loses nothing.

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

**What is left to try.** A signer that hears only one other node cannot tell that from being cut off with a liar, so the first kind may have no fix in the nodes. Then the simulation's operator
must revoke the dead, as an operator is told to, and somebody else must check that change of the test. The status must say what the round waits for: it now says "about to publish".
That revoking the dead ends such a stop, with only two nodes working, has not been shown.
