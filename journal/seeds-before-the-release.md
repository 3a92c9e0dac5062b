# The simulated seeds before the release

The target was 50,000 new seeds that pass on the final code, 2da5ba78. **It was missed: no campaign ran on that commit.**
They take about 25 minutes on 16 cores, and were not started in time. These ran on earlier code:

| code | seeds | first seed of each range, and its count | failures |
| --- | --- | --- | --- |
| before the last fixes to the witnesses | 12,400 | 61000000 and 10062000000: 4,000 each; 1061000000 and 11062000000: 2,000 each; 561000000 and 10562000000: 200 each | 5 stalls, 2 false alarms |
| 1f767fce | 14,500 | 63000000: 8,000; 10064000000: 4,000; 1063000000: 2,500 | 1 stall, 1 false alarm |
| c5d3c363 with simulated hard links | 4,000 | 65000000 | none |
| 50e3333a | 9,350 | 83000000 above the start of each kind | 1 stall |
| 5f56cd63 with the first form of the fix of bug 285 | 35,480 | 84000000 above the start of each kind | 1 stall |

The last two campaigns were stopped early. They mixed the six kinds in these shares: 52% plain, 40% differences, 7.5% holders and 0.5% runs of pieces,
the last two with and without differences. The last row lacks 0588c3ef and 2da5ba78.

No seed showed a loss or a wrong answer.

## Every failure

| seeds | what happened | state |
| --- | --- | --- |
| 10084004659 | Three nodes whose disks fail reads and writes for a while, in a large round. The disks heal, and one node then loses its network. For three minutes a shard has its result from only one of the other two. One asks the other for a file that is not there. | Fixed. It replays at 72d74d9d, and is [bug 425](bugs/425-healed-reads-wait-for-deleted-pieces.md): node-3 holds a sum of the first receipt, and waits for that receipt's piece. With only that mended, the seed passes there. The test is `TestAReplicaWhoseReadsHaveHealedWaitsForNoPieceThatIsInItsSum`. |
| 1083000160 | In one round a node drains from five, another is lost, a third's note rots, and a fourth gets an old disk. The round waits for the lost node's revocation, and the status says so. | A limit. It replays at 50e3333a. Three nodes had heard the one that drained. Node-4 was then lost, and node-2's note rotted, which left only node-5's word. Node-1 had missed it, with a full disk. That is [the wait that stays](departures.md#the-wait-that-stays), and a case of `TestRoundsGoOnAfterNodesLeave` shows it. The oracle still does not excuse it. |
| 63007069 | The operator revoked two dead nodes while fewer than three were sound. The round then waited for a node with a hung disk, and the status said so. | A limit. Since 795d5d2b the simulated operator brings that node back. |
| 61001227, 61001768 | After a drain, a round waited for a lost node, while the status said "about to publish". | Thought to be mended by 70bcec3a and the fix of bug 297. Those change the traces, so the seeds cannot show it. |
| 61003327, 11062001065, 11062001686 | A round had too few witnesses. | The same. |
| 561000097, 10562000140, 1063000446 | The last audit asked a node that was no longer a replica. In the first, which was replayed, a slow node took its seat back during the audit. | The audit now asks again in that case only. |

## Planted bugs that were found by luck

Five planted bugs showed in only one of 40 to 220 chosen seeds, so a change to the node could run `TestInnerBuild` out of time.
Each now has a scenario in `lab/simulation/aimed_test.go`, which shows it in 18 to 20 of 20 seeds.
