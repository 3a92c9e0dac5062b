# The simulated seeds before the release

[The ranges on the rebuilt main path](main-path-as-a-whole.md#20000-seeds-on-one-commit) come between the two parts of this page. The newest is first.

## 10,000 seeds from 72000001

`make seeds SEEDS=10000 FIRST_SEED=72000001` ran on commit 90a98c6d, which has the release's code. One seed failed, and it showed no loss and no wrong answer.

In 72000087 a bank lies, and the oracle found "a round is stopped". A status 0.2 s after the first start said that two of four nodes were silent. One had joined 0.4 ms before, and the other joined 1 ms after.
That is the case of seed 100000120 below, which the oracle's excuse does not wholly cover. We left the oracle as it is, so the seed still fails.

## 10,000 seeds from 71000001

`make seeds SEEDS=10000 FIRST_SEED=71000001` ran on commit 8ee7544f, which has the fixes below. Two seeds failed, both with a lying node, and neither showed a loss or a wrong answer.

| seed | what happened | verdict |
| --- | --- | --- |
| 10071000043 | "A node deleted what is needed" | The oracle was wrong. The liar had added a voucher to a question that an honest node sent it. The oracle took that for the honest node's, and then missed its made-up result on the honest disks. It now reads the question as it was sent, and the seed passes |
| 71000233 | A node's handler panicked | **A bug.** The liar had spoilt a round's record and left its receipts. A piece that had a receipt then came again, and the rule that takes such a piece gave no round for it. It now refuses the piece, also if the record has fewer shards than the receipt |

## 20,000 seeds from 100000001

`make seeds SEEDS=20000 FIRST_SEED=100000001` ran on commit ed4ec82b. Five seeds failed, and none showed a loss or a wrong answer. The voters' 5,000 passed.

| seed | what happened | verdict |
| --- | --- | --- |
| 100011958 | A round waited for ever for one node's third copy, beside spares | **A bug, and fixed.** That node's disk hung while it linked a result to its sum, in a way that its probe did not notice. Only reads and writes of whole files were [timed](bugs/503-a-disk-hangs-for-one-file.md). Links, listings, notes and the removal of an old sum now are too. The seed runs as before until the minute is up, and then passes |
| 600000016 | A replica with a very slow disk kept its shards for three minutes, beside an idle spare | **A bug, and fixed**, [below](#a-laggard-beside-a-spare) |
| 600000040, and 599000091 of the range before | A closed round waited for a third copy | Both are [bug 587](bugs/587-four-seeds-of-the-final-check.md#the-waits), and still fail. Three nodes were left, and the slow one had memory for one sum. Their traces show it making one shard's result after another, in 15 to 20 s each, up to the end |
| 100000120 and 10100000026, with a lying bank | "A round is stopped" | The oracle was wrong. Under 0.2 s after the first start, before any lie, a status said truly that two of four nodes were missing. That is now excused while a node has never joined |

The range was badly chosen for two kinds. From 100,000,000 on, the liars' seeds among five nodes fall among those with plots, and those with plots among those with runs. So neither kind ran, and their two tests failed for that.

### A laggard beside a spare

A laggard is not set aside if a node has been away in the same round, since it may only have taken over that node's work. The rule compared each node's last mark with the round's opening.
A node whose clock was a day behind had opened the round, so every mark of the last day counted. Now the node must also be one that this round has replaced. The seed then publishes its last round after 99 s, where it had none at 200 s.

The other way to lose work is a trial, and the two other replicas held none. Their best measured rates said that all links were narrow: a trial would take 8.7 s and 2.8 s. Such a rate is remembered for 15 minutes, and it also lengthens a laggard's allowance.
That is so by design where links are narrow, and we left it.

| tried first | result |
| --- | --- |
| Try the speed of a laggard that may not be set aside, once it has cost 10 s | Only the idle spare held trials, and a mark takes two nodes. Left out |
| Leave the suspect's own transfers out of the best rate | A wrong guess: the slow samples were of other peers. Left out |

[The patch](trials/laggards-on-trial.patch) has both.

## Every deletion, read again

The two ranges before had each found a node that deleted a copy on an old read or answer. So we read every place where a node deletes or replaces a piece, a sum, a result, a draft or a snapshot, and asked what may have changed since its evidence.
An independent tester found two of these too. No seed has shown any, and each has a test that fails without its fix.

| what could happen | now |
| --- | --- |
| After a restart, a slow read ended after a later one had found the file gone or unreadable, and it counted as sound. The earlier fix had covered only wrong bytes | The inventory lists the reads that are under way. A failed read, or a deletion, voids those of its file |
| The same, if the damage was found under the other name of a linked sum | The same |
| A read that overlapped the deletion of a piece or an old sum left the node sure that it held the file | The same, and the node forgets the file again after the deletion |
| A draft was deleted on such a read of its finished file | A voided read does not count there either |
| A retired round's sums went although its result had been found damaged while the pieces were being removed | The node looks again in between |
| A retired round's pieces went on answers from before a slow listing of the disk | It asks last |

Two things were left. The covered pieces of all shards go in one call after one check, and damage that is found during that call is no different from damage just after it.
A former keeper deletes its snapshot when three others say that they have one, by their last reads. To lose it takes rot on all three, and a new read would be of a whole model on each.

## Before the main path was rebuilt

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

### Every failure

| seeds | what happened | state |
| --- | --- | --- |
| 10084004659 | Three nodes whose disks fail reads and writes for a while, in a large round. The disks heal, and one node then loses its network. For three minutes a shard has its result from only one of the other two. One asks the other for a file that is not there. | Fixed. It replays at 72d74d9d, and is [bug 425](bugs/425-healed-reads-wait-for-deleted-pieces.md): node-3 holds a sum of the first receipt, and waits for that receipt's piece. With only that mended, the seed passes there. The test is `TestAReplicaWhoseReadsHaveHealedWaitsForNoPieceThatIsInItsSum`. |
| 1083000160 | In one round a node drains from five, another is lost, a third's note rots, and a fourth gets an old disk. The round waits for the lost node's revocation, and the status says so. | A limit. It replays at 50e3333a. Three nodes had heard the one that drained. Node-4 was then lost, and node-2's note rotted, which left only node-5's word. Node-1 had missed it, with a full disk. That is [the wait that stays](departures.md#the-wait-that-stays), and a case of `TestRoundsGoOnAfterNodesLeave` shows it. The oracle still does not excuse it. |
| 63007069 | The operator revoked two dead nodes while fewer than three were sound. The round then waited for a node with a hung disk, and the status said so. | A limit. Since 795d5d2b the simulated operator brings that node back. |
| 61001227, 61001768 | After a drain, a round waited for a lost node, while the status said "about to publish". | Thought to be mended by 70bcec3a and the fix of bug 297. Those change the traces, so the seeds cannot show it. |
| 61003327, 11062001065, 11062001686 | A round had too few witnesses. | The same. |
| 561000097, 10562000140, 1063000446 | The last audit asked a node that was no longer a replica. In the first, which was replayed, a slow node took its seat back during the audit. | The audit now asks again in that case only. |

### Planted bugs that were found by luck

Five planted bugs showed in only one of 40 to 220 chosen seeds, so a change to the node could run `TestInnerBuild` out of time.
Each now has a scenario in `lab/simulation/aimed_test.go`, which shows it in 18 to 20 of 20 seeds.
