# Changed tests: four voters

These changed with [four voters](../four-voters.md), the flag for a drain, and [bug 230](../bugs/230-new-orders-on-an-old-chain.md). Their author wrote this list.

| test | what changed, and why |
| --- | --- |
| `TestRestarts`, `TestCallsOutliveTheLeader`, `TestVotesMove`, `TestOldMembershipDoesNotComeBack`, `TestOverride` and the voter's measurements | They need three voters and a node without a vote, which four founders no longer give. They now found with three, beside a fourth node. No step or check has changed |
| `TestWritesGoOnWhileACutOffVoterLosesItsVote` | The same. The fourth node counts as down until the leader's writes are blocked, so that it takes no vote before |
| `TestFounders`, `TestAwaitsVote` and `TestMoves` | Cases that needed a spare beside a full ledger now have five voters of six nodes. "Shrink once the drain is over" now wants four to stay, and a new case has one voter too many. New cases cover four voters and the bridge |
| `TestTheFourthNodeHasALogOfAllThatItHasNoted` | It was expected to fail, and passes with its checks unchanged |
| `TestANodeWithoutAVoteTakesNoThiefsWordAlone` | The bystander now loses its vote by a drain. Its planted bug is still caught |
| `TestMissedOverrides` | With two of four voters gone, it checks that `--disks-are-current` does not act, and then gives `--missed-nothing`. Its three planted bugs are still caught |
| Every test of the voters' simulation | Its leader now writes that it counts all the voters, and hands over to a bridge, as the real one does. So the seeds give other runs |
| `two-disks-of-four-are-lost.txtar` | The ledger must now go on with no operator. The refusal and the flag that it checked are in the new `four-nodes-lose-a-site-of-two.txtar` |
| `two-disks-are-lost-while-a-voter-is-away.txtar` | It waits until the dead node has lost its vote. Before that the ledger has four voters, and needs no `--missed-nothing`, which is what the script checks |
| `TestANodeThatWaitsForAnOrderIsNotReadyUntilTheLiarIsRevoked`, and `withFourthNodeRevoked` in `lab/liar` | Their dead fourth node had no vote. They now wait until it has lost it, before they restart another |
| `settled` in `lab/fault` | It waits for four voters on four nodes |
| `TestNodeWhoseFsyncFailsSignsNothing` | It needs a replica without a vote, which takes six nodes |
| `TestANodeWithoutAVoteObjectsToAnOldLedgerAfterItsRestart` | Its fourth node is draining, and so has no vote |
| Two cases in `lab/promises/cases_of_mends.py` | Their node without a vote now loses it by being stopped |
| The campaign's disasters | Four voters get an override, as three do |
| Two scripts in `testdata/resume`, `TestSignaturesOutliveTheDrainOfAWholeGroup`, and the drains of `lab/promises` | They drain below five nodes, and so give `--yes` |
| `TestARevocationAtANodeWithOldOrdersRaisesNoFalseAlarm` | It was expected to fail. The late node now knows of the restore, as its voter would tell it. It must refuse the revocation, and another node must take it with no alarm |
| `TestRestartOfAllWhileANodeIsMissing` | On four nodes it no longer waits for a promotion, since no node is left without a vote. The checks after that wait are unchanged |

## The verdict

Another model, which wrote none of this, read the diffs of these tests. No check was taken out without a replacement.

- The tests that found with three voters keep every step. So a restart, a move of votes and an override are now tested with three voters only in that package, and with four only in the simulation and the scripts.
- Three of them now wait until a dead or cut node has lost its vote, where they used to go on at once. They are as strict about losses, but no longer show that the ledger outlives a second fault in those seconds. It does not, which is [a stated cost](../four-voters.md#what-it-costs-in-availability).
- The test of bug 230 now gives the late node knowledge of the restore. It is stricter for such a node, and says nothing of a node that has not heard of the restore.

Four changes were not listed, and none weakens a check. `rollsBackMostVoters` in `lab/fault` has a new condition with the same value on three and four nodes, so the rig still excuses two old disks of four.
Four waits for a log line there use the key `other`. `TestTheFourthNodeHasALogOfAllThatItHasNoted` moved to another file. And `TestMoves` has two new cases of a doubt.
