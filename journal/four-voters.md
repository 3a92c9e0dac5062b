# All of four nodes vote

## The problem

Four nodes had three voters, so a write was committed on two disks, and only [the wait for a third log](third-log.md) kept a receipt safe from two lost disks. That wait left two losses.

- **K2.** A voter passes its probes, and its link to the leader is cut. After 20 s a receipt is given without its log.
- **[553](bugs/553-what-the-third-log-leaves.md).** The node without a vote notes an entry that the third voter lacks. `--missed-nothing` is then refused, and the open round must be given up.

A review showed both on real processes, with a cut of 4 s and with a longer one. One drain took five nodes to the same state.

## The options

| option | verdict |
| --- | --- |
| Keep the fourth node as a learner | Its log would have all that it has noted, which ends 553. A write would still be committed on two disks, so K2 stays, and two lost disks still need an operator |
| Wait for the third log without end | One closed port would stop the receipts |
| All four vote, and a silent one keeps its vote, as among five | This was the review's prototype. A machine that loses power refuses no calls, so it would keep its vote for good, and the next fault would stop the ledger. Three voters outlived that |
| **All four vote while all four work, and three otherwise** | Built |

Four voters commit with three, so any two lost disks leave a log with every write. With one node away, the other three vote as they did before, and a receipt waits for the third log.
This replaced the rule that kept four votes only while a fifth node was draining.

## What else had to change

| the trap | what happens now | the test |
| --- | --- | --- |
| After a promotion, recovery allowed for a leader that still counted three voters. So two lost disks needed `--missed-nothing` again after any restart of a few seconds | The leader writes that it counts all four, as it [did for two](bugs/177-the-second-of-two-voters.md#the-fix). That write is on three logs, and so is all before it | `TestFourVoters` in the simulation, and `TestTwoOfFourVotersMayBeLostOnceTheLeaderCountsFour`. With no wait for that write, 3,000 seeds lost nothing, so only the second test guards it |
| A voter that is revoked just after another has died leaves two of four | `revoke` waits until the dead one has lost its vote. It waits at most 20 s, since a compromised node must not be able to put its revocation off for long | `a-voter-is-revoked-just-after-another-has-died.txtar` |
| A removal was the last entry of the log, and no disk said that it was committed. After a crash the voters waited for the removed node | The leader commits one more entry after each removal | None of its own, since the window is a few milliseconds wide |
| A forged fifth node with no address now got the next vote at once, and every member stopped at that entry. The fourth node used to come first, which hid this | The leader passes over an address that etcd cannot parse | `TestAnAddressThatEtcdCannotParseStopsNoMember`, and `TestNoPieceGoesToAnAddressWithoutTLS`, which found it |
| A voter that is cut off from the leader would wait 20 s for its own log | It asks the others, and one of four settled voters can answer for three logs | `TestTwoOfFourVotersLoseTheirDisksWhileAThirdIsBehind` |

We first took the vote of a silent one of four after 3 s, as a spare does among five. That was a wrong guess. With five clusters on four cores, another voter's call to the cut node missed its 0.5 s once, and the leader took a vote from a node that worked.
No receipt was lost, but the two lost disks needed `--missed-nothing` again. It now takes 7 s in which no voter reaches that node, unless its host refuses calls or it is marked down.
To wait only for the mark would leave four voters fragile for as long as `replace_after` says, and `revoke` could not wait that long.

A cluster of four that an earlier program left with three voters promotes the fourth when it starts.

## What it costs in availability

| event on four nodes | before | now |
| --- | --- | --- |
| Two disks are lost at once | The ledger waited for `recover --missed-nothing`, if both were voters | It goes on by itself |
| One link of the ledger is cut | The first receipt waited 20 s | No wait, but for the node's change of voter |
| Two nodes fail within about 2 s, or 8 s if the first only falls silent, such as a site of two, and come back | The rounds waited for them | The same. The status is also unavailable meanwhile, and they may all have to compare logs |
| A voter restarts within about 2 s of another node's death | The ledger waited for the dead one, unless that was the node without a vote | It waits whichever node died |
| That site is lost for good | `revoke` was enough, if only one of the two had a vote | It takes `recover --gone --missed-nothing` and then `revoke`. No receipt is lost (`four-nodes-lose-a-site-of-two.txtar`) |
| A node is revoked just after another has died | At once | About 2 s later, or 8 s if the dead one is silent |
| A write | Waited for the quicker of two followers | Waits for the second quickest of three. That was not measured |

The site of two needs `--missed-nothing`, although two of four voters can commit nothing. Each half could be told that the other is gone, and [two ledgers would then use one round](bugs/183-a-voter-that-missed-an-override.md#the-fix).

## A drain below five nodes

`deal` made the founders agree to fewer than five nodes, and one drain could undo that without a word. It is now refused unless the operator gives `--yes`, or says yes on a terminal after reading the cost.
A flag of its own was weighed. It would break the scripts that already say `--yes`, and say nothing more than that does. Only the step from five to four asks, since a smaller cluster has had that agreement.
The command makes the check, so two operators who drain two of six nodes in the same moment both pass it.

## A second override, which a new seed found

The changes gave the simulation other runs, and seed 8100297 of `TestInterruptedMoves` lost seven writes on seven nodes. By reading, the fault is older than four voters.
All nodes had been told to override with a first round, and a had done so. It and the second voter then lost their leader for a moment, before c had caught up. c still had the order, and carried it out again beside them.
The check of the first round does not stop that until the round has been used.

A node now waits while most voters run a ledger that began with its own first round. To wait for any one such voter would be a deadlock, since a voter that has restarted waits for the override.
`TestAnOverrideIsNotCarriedOutASecondTimeBesideTheLedgerThatItMade` failed before.

## What was run

On four shared cores, `applied_is_not_logged.py` passed five times of five. The review's script for four nodes passed in all 12 runs with three clusters at a time, of which two needed `--missed-nothing`.
With five clusters or more on those cores, 5 of about 12 runs missed the script's 25 s for the ledger's return. In the one whose logs were read, answers kept timing out, and the ledger came back by itself after 24 s.
Those runs came before the 7 s above.
