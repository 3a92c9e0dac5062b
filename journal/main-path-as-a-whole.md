# The main path as a whole

## The problem

[Pending entries](pending-entries.md), [the third copy](third-copy.md), [stand-ins](stand-ins.md), [short rounds](short-rounds.md), [shares by speed](shares-by-speed.md) and reverts were built side by side.
Each had been tested alone. We then read them together, and ran new seeds and the whole suite on all of them.

## What was found

| what | how we knew | now |
| --- | --- | --- |
| **A loss.** A spare signed for a saved entry from a sum that a strike could void | Reading, and a tester's script | [Fixed](third-copy.md#two-more-found-when-the-pieces-were-reviewed-together) |
| A linked sum's fallback skipped the check for room | A test on small disks | Fixed, in the same place |
| A node that the ledger no longer lists put an empty record on its jury, and pinged that | Seed 88, once the simulation had pings | It leaves itself out |
| With an external ledger, most nodes were lost. It took three jurors to mark them, and only two could. So no shard moved, and the status did not say why. In one seed a third node worked, but was quiet and so on no jury | Seeds 92000791, 94000273 and 1094000116 | Two are enough after the same 20 s. That never lets two disks do, since those clusters have five nodes or more. We first only taught the status this case, and the other two seeds showed that to be a patch |

The loss had one cause: four places say what a disk has of an update, and only three had learnt that a sum with a pending entry may become void.
They are the mark, the deletions, the drain and a replica's statement to a bank. The oracle checked the first three, and now checks the statements too.
We have not seen that new check catch the old fault. It passed 87 seeds with the fault put back, so the two tests of the fix are what guards it.

These pairs were read, and nothing was found:

- **A share moves while an entry is pending or saved.** A former replica deletes nothing until the round retires, and fetches ask it too.
- **A strike meets a mark, a close or a witness.** The first two share a guard with it. A witness looks for the entry in its view, or in the closed list, and never trusts its caller.
- **A pushed entry waits behind a pending one.** Its pieces stay, since no sum with the pending one replaces any.
- **A quiet node meets the rule for two disks.** Only the mark `down` changes the outlook.

The first fix left a narrower case. A pushed entry becomes saved with no mark, when the pending one before it is struck out. A new replica could have signed for it just before, from the sum that the strike voids.
So such a sum now counts only for entries that wait for a mark, since that mark saves the whole sum.

## The simulation

Every fifth seed now has pings, so it reaches the jury as real nodes do. Those seeds take about half as long again.

| commit | main seeds, and the first | with key holders | with liars | failed |
| --- | --- | --: | --: | --- |
| dfc09839 | 1,800 from 91000101 | 300 | | none |
| d5b86c8c, with pings | 900 from 92000101 | | 384 | 92000791 |
| shortly before 5949ff59 | 2,500 from 93000101 | | | none |
| 5949ff59 | 600 from 94000101 | 16 | | 94000273, 1094000116 |
| just before 580517d6 | 900 from 96000101 | | | none |
| 580517d6 | 2,000 from 97000101 | 500 | | none |
| 9aff6b93 | 2,700 from 98000101 | 150 | 100 | none |

All three failures were waits, and pass since 580517d6. The main seeds include those with several groups. No new seeds ran with differences or for the voters, and those with runs of pieces only among the liars.

**That is not the 20,000 on one commit that we wanted.** A seed takes 0.45 core-seconds, and no function has more than a tenth of that. So `make simulate` needs about four core-hours, and we had four busy cores for one hour.

## Fewer bytes in a busy round

A checkpoint of k banks adds 0.5/k between nodes and 1.5/k on the disks, and a pushed piece adds 1 to both. So the measured 1.19 and 2.40 mean a checkpoint for about every five banks, and a twelfth of the pieces pushed.
With a kill or a stampede, 1.32 and 2.54 mean about the same checkpoints, and a fifth of the pieces sent a third time. The targets are 1.3 and 2.4.

[The trial](trials/checkpoints-by-the-line.patch) kept checkpoints twice as far apart while the line at a node's door was as long as its places, since banks then wait longer for that anyway.
Six nodes and their banks shared three or four cores, and all banks of `standard` came at once. Each figure is one run, from the nodes' counts of bytes written.

| banks | between nodes; written, without it | with it |
| --- | --- | --- |
| 48 | 1.13; 2.29 | 1.12; 2.29 |
| 72, on links of 50 MB/s | 1.13; 2.48 | 1.20; 2.46 |

It gained nothing that these runs can show, so it was left out. We did not count how often it applied. It needs a long line at all three nodes that may write a checkpoint, which 300 banks would give more often than 72.

| other option | verdict, by argument |
| --- | --- |
| Always wait for eight banks, or 3 s | It saves about 0.1 written at the brief's rate, and adds up to 1 s to receipts whose 99th percentile is already near its target of 5 s |
| The two replicas sign each checkpoint, and store only every third | They have the pieces anyway, so it would save 0.13 written and cost no time. But every rule takes a report to mean a file on that disk. [We did not build it](#a-sum-that-is-signed-and-not-stored) |

### A sum that is signed and not stored

The rules could bear it. Such a report would mean what a replica's word means in `saveByPieces`: this disk has an earlier saved sum and all the later pieces. A node deletes pieces only for a sum on its own disk, so that would not change.
But the standby copies the sum after both have signed, while their running sums move on. So each replica would need a second copy of all its sums in memory. It would also keep three times as many pieces, and a drain would need a stored sum after the last entry.
That changes the limits on memory and the plan for the disks, for 5% of the bytes written and no time. We left it, and **2.4 is still missed at the brief's rate**, where six machines wrote 2.52.

## The size of the code

**The main path has not become shorter.** Without tests, `ingest`, `copies`, `fold`, `blobs`, `control`, `rules`, `speed`, `peers`, `custody`, `quorum` and `remote` had 19,192 lines at commit c092c165, and have 22,095 at 5949ff59.
`remote` grew by 1,107, `rules` by 620, `control` by 360 and `copies` by 346. Only `fold` and `peers` shrank. The review had hoped to delete 2,600 lines, and had counted nothing for strikes, short rounds, shares or reverts.
A search for code that only tests call found four small functions.

The mark, a bank's receipt, the publication, the retirement, the drain, the deletions and the metric all ask `custody` now. The metric was to become the age of the oldest pending entry.
It stays as it is, since that would no longer show a disk that has lost a saved one. `peers.First` and the bank's polls run on `quorum`. `peers.All` asks every node at once and has no second calls, so it stays too.

We then looked again at what we had thought could go. With sending twice, the trial of links and the moves of large rounds, the same packages have 23,055 lines at ad2d0d03.

| candidate | verdict |
| --- | --- |
| Two lists of the writes under way, in `blobs` | One has gone. Both found a write that hangs for a minute |
| A moved result that is sent back | Gone, [with a loss](#a-spare-copy-went-on-old-reads) |
| `fold/stuck.go` | It stays. Nothing else marks a node that answers probes and cannot make calls, and three nodes would wait for it for ever |
| The bank's `addsUp` | It stays, with 14 lines. It ends the wait when no one node reaches both the bank and all the replicas |
| `peers.All` | It stays, with 16 lines. On `quorum` each of its callers would be longer |
| The spare sums in memory | They stay. A small cluster can still publish from two disks |

A search for six lines or more that stand twice found five pairs that touch these packages, and none was logic worth sharing. So only the loss of a feature would bring the count under 19,192.
[The architecture](../docs/architecture.md) does have fewer steps: five for a round where it had seven, and six for an update where it had eight.

## 20,000 seeds on one commit

Main seeds 97000001 to 97020000 then ran on commit 7d20957b, in seven minutes of 32 cores. That range includes the 2,000 that had run on 580517d6. No seeds with liars or key holders ran with them. Seven failed.

| seeds | what happened | verdict |
| --- | --- | --- |
| 97004851, 97013107 | "A receipt for a pending entry" | The oracle was wrong. An entry that needs no mark is saved once the pending ones before it are struck out, and the oracle did not look again after a strike. It now does, with all its checks of the copies, and both pass |
| 97005500 | A shard of a published round was lost | [Fixed](#a-spare-copy-went-on-old-reads) |
| 97003211, 97018135 | A round had too few witnesses three minutes after the faults healed | [Fixed](departures.md#a-draining-node-that-turns-up-just-before-its-removal) |
| 97013620 | The same | [The wait that stays](departures.md#the-wait-that-stays). A node was drained, and then the note of its last word rotted on four of the five nodes that had it. The simulation's operator now follows the status's advice in just that case, and the seed passes with one revocation |
| 97007993 | A closed round waited for one node's third copy | Open, as [bug 587](bugs/587-four-seeds-of-the-final-check.md#the-waits). Nothing was stuck: three nodes went at the pace of a very slow disk |

A change to the code gives a seed another trace. So we put the witnesses' fixes alone into that commit, where they change nothing before the drain, and the three seeds passed.

### Seeds of every kind

`make seeds` now divides its seeds among all the kinds. These ran after the fixes, while other work landed. All the failures above had come from scenarios with nearly every kind of fault, at most 1 s apart, so we also ran such seeds alone and call them harsh.

| commit | ordinary | harsh | with runs | key holders | differences, or both | liars | voters | failed |
| --- | --: | --: | --: | --: | --: | --: | --: | --- |
| bd257eee and just before | 1,000 | | 10 | 60 | 100 | 319 | 500 | none |
| de2c92cf | 830 | | 5 | 60 | 50 | 57 | 250 | none |
| 7629f518 | | 1,833 | | | | | | none |
| 4ece55a4 | | 1,855 | | | | | | 98405348 |
| 2ed95cac | 1,245 | | 7 | 90 | 74 | 83 | 375 | none |
| 315c1a2c and 2adb7b01 | | 1,447 | 100 | | | | | none |

In 98405348 the oracle was wrong. It counted a sum that a strike had voided as something that a drained node was trusted with.
Two of the voters' three runs broke no promise but still failed, since none of their few seeds came to a snapshot.

## 20,000 seeds of every kind

`make seeds SEEDS=20000 FIRST_SEED=99000001` ran on commit 749f2c84. Five seeds failed, and the voters' 5,000 passed.

| seed | what happened | verdict |
| --- | --- | --- |
| 99008318 | A node deleted pieces although it had twice found their sum damaged | **A bug, and fixed.** After a restart, a slow read of the sum began, the file rotted, and two later reads found that. The node kept no note of a file that it had never found sound, so the first read then ended and counted. The update stayed on two other disks. Damage is now always noted |
| 10099000027, with a lying node | A node deleted the sums of a round that nobody had vouched for | The oracle was wrong. The vouchers had gone straight to the publisher, and the result was on all three disks |
| 99000512, 99000623, with a lying bank | The simulation ran into its own limit on memory | It had made up a kit with a huge model, and then an array for it |
| 599000091 | A closed round waited for a third copy | Three nodes with a very slow disk, like [the open wait](bugs/587-four-seeds-of-the-final-check.md#the-waits). [Its trace](seeds-before-the-release.md#20000-seeds-from-100000001) later showed that it is |

On commit 31fb276b, which has those fixes, the same 20,000 ran again. Only 599000091 failed.

## A spare copy went on old reads

We first took seed 97005500 for the stated limit of corruption after a read. It was not.

| second | what happened |
| --- | --- |
| 5.11 | A former replica, node-8, has shard 0 sent back by one replica, as the rule asked |
| 5.11 to 6.04 | It has its other shards sent back, and one sender is slow |
| 5.99 | Shard 0 rots on all three replicas. The fault spares node-8, which has the last copy |
| 6.05 | It counts the copies. All three say yes, by reads from before the rot |
| 6.09 | It deletes its copy |

The rot came before the question, so the nodes could have known. The rule proved only one copy, and that one as long before the deletion as the other shards took.
Now each of the three replicas reads the shard from its disk for the question, and the shard is deleted before the next is asked about. Nothing is sent back any more, which saves that traffic and costs two more reads.
A liar can still say yes, and two honest disks have then just been read, where one was before.

What is left is that all three copies rot between their reads and the deletion. That takes three disks, and no rule can exclude it.
The oracle had accepted a deletion whenever three others had the result or had lost it unseen, however long ago. It now wants the question, and excuses only what struck after it.
In return, a node whose question has not been refused no longer counts as the last copy that a fault must spare.

Pieces and partial sums are also deleted on the word of three nodes. Those have written the sum moments before, and a bank keeps its update until the round retires, so we left that rule alone.
