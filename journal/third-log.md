# A third log for every receipt

Since [all of four nodes vote](four-voters.md), this concerns three nodes, and four while one is away. [The last two sections](#applied-is-not-logged) changed the wait.

**The problem.** Promise 11 says that an update survives any two disks from its receipt on. On three or four nodes its pieces did, and its receipt did not. The ledger has three voters there. When two lost their disks, the only override gave up the open round ([bug 6](bugs/06-override-loses-writes.md)), even if the third had all of it.

There were two causes. Two voters commit without the third, so its log could lack a receipt. And nothing let the ledger go on from a log that might be behind.

## Why it takes an operator

Take voters a, b and c, and cut a off.

- In one run, b and c lose their disks at that moment. a has every receipt, and should go on.
- In another, b and c mark a down, publish the round with more banks, and then lose their disks. If a goes on, the round publishes twice.

The fault model demands that b and c go on in the second run. Afterwards the three disks are the same in both runs, so no rule on the nodes is right in both. Only the banks, or somebody who watched the machines, can tell them apart.

## The options

| option | verdict |
| --- | --- |
| Commit with all three voters | One dead node would stop the rounds |
| Go on once every bank has said what it holds | It needs nobody's trust. But any bank may have fetched the round, so one absent bank would stop it for good. Not built |
| Let `--disks-are-current` do | That word is true in both runs above |
| **A receipt waits for a third log, and the operator says that the node was at work** | Built, as `--missed-nothing` |

## The wait

Three replicas already sign for an update before its bank takes the receipt. With fewer than four voters, a replica that is a member of the ledger now signs only once its own member has applied the receipt. That is nearly always so already, since its view comes from that member. A replica without a vote asks the three voters, because a model of one shard leaves out one node of four.

A silent voter is marked down, and the spare takes its vote, which ends the wait. The first version let the spare go by two voters while the vote was moving. The script `two-disks-are-lost-while-a-voter-is-away` lost the receipt that way.

A voter can also pass its probes and not follow the ledger, as when the ledger's ports, or two of three sites, are cut. Nothing marks it down. After 20 s the replica counts that log as one that does not work, logs a warning, and signs until the log is back. A receipt was then in two logs, as it is while a node is dead, but the status did not say so. [The node is now marked down instead](bugs/614-a-receipt-is-signed-without-a-stuck-log.md).

## The word

`--missed-nothing` does in place of a first round if at most two voters are lost, and a member with a sound log is left. It is refused if any node has seen a later entry, if the operator's kit has seen a later round, or if an override that gives up rounds was announced. If it is false all the same, the first bank or node that shows a lost receipt or result stops the rounds, as in [bug 7](bugs/07-evidence-of-a-loss.md).

Under load, two random voters were destroyed as the first of eight submits returned, five times in a row on three nodes and five on four. Each round published with every bank.

## What it costs

Nothing with five voters. On three nodes, a look at a counter for each receipt. On four, three small calls from the node without a vote, and a receipt waits while a silent voter's vote moves. No stored format changes, and two messages have one more optional field.

## The attack

An independent tester found that the word was refused after `model remove`, if the kit had seen that model get further than any other. The kit now compares only the models that the nodes still have, and says when it is the reason. `two-disks-of-three-are-lost` failed before.
Of [three more finds](bugs/553-what-the-third-log-leaves.md), one is open.

## Applied is not logged

A reading of etcd's source found that we had guessed wrong. The wait took an applied revision for a logged one. But etcd hands a committed entry over to be applied before it saves it, so a follower that lags applies first.
With that follower's writes delayed by 0.3 s, a bank held a receipt that no remaining file had in 6 runs of 6.

A member now also waits until Raft's storage has the entry that it had applied, which happens only after the fsync. It fixes that entry first. The simpler test, that nothing applied is unwritten, may never hold on a slow disk under load, and the 20 s would then run out.
A node whose own log lacks the revision asks the members for the same answer on their peer ports, where it used to read their revisions. `TestAnEntryCountsOnlyOnceItIsOnTheDisk` failed before.

It costs a receipt the third voter's own fsync, which is what the wait was meant to cost.

## Deletions wait too

Only receipts waited for the third log. An independent tester's script then lost an open round on three nodes, in 2 runs of 19 at commit ed4ec82b.
The survivor had deleted pieces and earlier sums for a sum that three nodes had reported. It had applied those reports, and its log lacked them. After the other two disks were lost, it was that sum's only signer, so nobody copied it, and the pieces were gone.

| option | verdict |
| --- | --- |
| **Wait for the log to have the whole view, before any deletion that rests on the view** | Chosen. It covers pieces, earlier sums, the files of retired and expired rounds, and results that have moved |
| Wait only for the records that each deletion rests on | A log is written in order, so that saves one fsync at most, and each place would need a list of its own |
| Never wait, and delete later if the log is behind | A slow disk under load is always behind, so sums would pile up |
| Let new replicas copy a sum that only the survivor has signed | One node could then forge a sum |

A node waits only when it has something to delete, and for at most 2 s before it leaves that to a later pass. With four voters or more it does not wait.

A replica that signs for an update now waits for its whole view too, and not only for the entry. A standby has only a sum, which is of no use without its reports.
The tests are `TestANodeDeletesNothingOnRecordsThatItsLogLacks`, `TestNoRoundsFilesGoOnRecordsThatTheLogLacks` and `TestAStandbySignsForAnUpdateOnlyOnceItsLogHasTheReportsOfItsSum`. Each of the seven waits, taken out alone, fails one of them.
No seed could find this at the time. Now a scenario has every node's log lag by 0.7 s (`lab/simulation/logs.go`). At each deletion and each statement, the oracle takes the writes that the log lacks for lost, and checks what the node would have left.
It catches both waits if they are taken out. The run does not go on from the shorter ledger, so no seed plays the override itself.

## The voter in the middle leads

If only the link between the leader and one voter is cut, the other voter reaches both. The leader already asked it, so as not to take the silent one's vote. Of three voters, it now hands over to that one, and the third log catches up.
So such a cut costs the first receipt about 3 s in place of 20, and the receipt is in three logs (`TestOfThreeVotersTheOneThatReachesBothOthersLeads`).

A voter that answers the leader late and the other in time costs a needless change of leader, about 0.13 s. If every voter misses one other, as in a ring of one-way cuts, the lead goes round every few seconds.
What is left is [a limit](limits.md#a-a-third-disk-cannot-be-waited-for-on-three-nodes).
