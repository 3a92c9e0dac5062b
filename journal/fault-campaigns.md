# Fault campaigns, checked from outside

## The problem

Tests written beside the code share its author's blind spots. So the promises were listed, and the checker written, by
someone who had read the design and the client side but not the server. It sees only what clients sent and got back.
`docs/guarantees.md` lists the checks.

## Choices

**The recorded banks never repair anything.** The real client answers `duplicate` by resending pieces that the cluster
has lost, which would hide a broken receipt. So uploads go through `internal/bank/remote`, and only fetches through `client`.

**Readers question single nodes.** Failover would hide a stale answer behind a good one. About half of all calls end with
an unknown outcome, since they are aimed at dead and cut-off nodes on purpose.

**Porcupine gets a thinned record.** Opening, closing and publishing are nobody's calls, so the models take those steps
when an answer shows them. Nothing in a round is ever undone, so of equal answers only the first to end and the last to
start can matter. A record of 25,701 lines is checked in 0.5 s.

**Liveness is checked all along.** After eight faults in one round, everything is healed, and a new round must publish
and every node serve it within two minutes. Every bug below was found this way.

**One destroyed copy at a time.** After a wipe, a rollback or rot, the next waits until a new round has published and every
node reports itself whole. All other faults overlap freely, except that no node is killed while a lost one still has a vote.

## On one machine

Each of the first four runs is eight clusters at once, of 3, 5 and 7 nodes, with seeds 1 to 8, 12 banks and a deadline of 1.5 s. The model
has 40,000 parameters, or 20,000 in the two clusters with the standard profile. The machine had 32 cores, and other work
kept its load average between 80 and 700.

| run | minutes | rounds | faults | calls | clusters that failed |
| --- | --- | --- | --- | --- | --- |
| 1 | 5 | 465 | 780 | 90,965 | 2: bugs 1 and 2 |
| 2 | 5 | 270 | 567 | 82,465 | 1: bug 3 |
| 3 | 10 | 477 | 928 | 117,670 | 3: bug 1 again, and two starved of CPU |
| 4, at 8d9c5a0 | 10 | 866 | 1,642 | 200,250 | **none** |
| 5, at 49b6687: five clusters, seeds 10 to 14 | 7 | 441 | 796 | 94,142 | **none** |

No run gave a wrong answer: every failure was a stall. Run 4 had 7,984 receipts and a largest error of 5.6e-4. Its faults:

| | | | |
| --- | --- | --- | --- |
| kill 220 | power loss 221 | pause 115 | partition 111 |
| isolate 111 | one-way cuts 356 | full disk 112 | slow disk 108 |
| failed fsync 135 | wipe 55 | rollback 43 | rot 15 |
| wipe, with power loss on all 23 | lost for good and replaced 17 | | |

From the last healing until a whole new round had published and every node had served it took 4.9 s at the median of 101
times, and 75 s at worst. All 14 that took over 25 s fell within the same two and a half minutes, across all eight clusters, which
points to the machine's load.

## On six virtual machines

Five nodes of 2 cores and one client, at 474db03, with 12 banks, 300,000 parameters and a deadline of 3 s. In eight
minutes: 10 power losses that dropped unsynced writes, 6 of them on all nodes at once and one of those with a disk wiped;
2 two-way and 2 one-way partitions; 2 pauses; a machine replaced by an empty one; clocks from 8 minutes behind to 8 ahead;
a disk capped at 5 MB/s; a full disk; and 5% packet loss.

139 rounds, 1,296 receipts, 22,612 calls, a largest error of 5.5e-4, **no violation**, and no node exited by itself. The
longest gap between two publications was 15 s, during a partition.

## Bugs found

**1. A cluster could not be found once its founders were gone.** Seed 2 replaced all three founders in turn. The third new
node's kit named only them, so it never joined, and nor could a freshly started client. Adding a node now writes it into
every kit at hand (57bed2e), and the operations guide says when to hand kits out again. It came back in run 3, where one
of the campaign's own readers had held its first list of nodes for minutes without a call. The readers now open their kit
for each fetch, as the command does. A client still does not remember, between runs, the nodes that it has learnt of.

**2. A node whose ledger had failed did not exit.** With two of five disks full, etcd's commit failed on both. They closed
their ports and then hung in the orderly stop, so nothing restarted them. A third voter restarted, waited to compare logs
with them, and the cluster stopped for good. The likely cause is that etcd halts with its locks held, and the stop waited
for something that wanted one. No stack was taken, and four minutes of aimed faults did not bring it back. The node now
exits at once, with no orderly stop (9d1ad75), and a campaign that stalls has every node dump its stacks.

**3. A dead voter kept its seat until its replacement was promoted, and nothing showed it.** The status had three live
voters, so the campaign went on, and wiped one. But there were four seats, and two of four is no quorum: the one case
that needs an operator, reached because nobody could see it coming. A dead voter is now removed first, and the status
lists the seats (571de98). The campaign now waits for the seat to go, and fails if it does not.

**Not fixed: a starved ledger barely advances.** In run 3, at low priority under a load average of 600, an fsync took 1 to
1.5 s and a read from memory up to 2 s. Ledger calls timed out and were retried, one slow voter was removed and seated
again, and two clusters needed more than their two minutes. The same seeds passed in run 4.

**In the checker:** those two stalls were reported only indirectly, because one round had published before the time ran
out. Running out of time is now a violation in itself.

## Can the campaign fail?

Bugs were planted in a real server, one for each campaign of 150 s on three nodes.

| planted | caught by |
| --- | --- |
| a bank of weight 1 folded twice, with the server's own fingerprint checks off | `exactly-once`, `accurate` |
| a receipt on one replica | `saved`, `recovers` |
| no fsync of stored files | `saved`, `recovers` |
| "not published" from a stale view | `reads-in-order`, `one-history` |
| "latest" from a stale view | missed at first; then `reads-in-order` |
| a receipt after the close | missed at first; then `saved`, `recovers` |
| an ack sent while its write and fsync are under way | missed at first; then `saved`, `recovers` |

Random timing rarely hit the three that were missed at first. Now every node is questioned the moment that one shows a round
published, and some banks hold their commit until the round is about to close.

The last bug leaves a window of milliseconds, which as a rule has passed before the receipt exists. A slow disk does not widen it enough,
since the receipt's own fsync queues behind the piece. So a new fault, the brownout, delays the fsyncs of every node's store by a second,
leaves the ledger's alone, and cuts all power at a receipt. It and hung disks have draws of their own, on top of a seed's other faults.

| seeds 1 to 3 | caught |
| --- | --- |
| without brownouts | 0 of 3 |
| power cut at the second receipt, or after 5 s without one | 2 of 3 |
| at the first receipt of an upload that began after the delay did, or after 10 s | 3 of 3 |

## A second independent check, on the finished code

Someone else again listed the promises from the documents, and compared them with the checks.

- **Nothing abandoned a round under faults.** An operator now tries to in one round of twelve, often racing its publication. The seed
  chooses the rounds, so a stuck one cannot get itself excused. The check is `abandoned`. The documents had not said that a
  bank's receipt goes with the round.
- **A node that had once had rot was excused any bad shard from then on.** Nodes check what they serve, so the excuse is gone.
- The limits on one bank's uploads had no test. `docs/guarantees.md` now lists the smaller promises, with what checks each.

Reading the store found two bugs, each then shown by a test (`fcb1951`). A record whose fsync had failed stayed in its segment,
and the next process took it to be durable. And one passing error at start-up hid a whole segment until the next restart.

Each run below is eight clusters of 3, 5 and 7 nodes as before, with new seeds. The second follows the last fix, which the
[simulation](simulation.md) led to. Other work kept the load average between 80 and 460.

| commit | seeds | minutes | published | abandoned | receipts | faults | calls | largest error | recovery, median and worst | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `d245c0c` | 21 to 28 | 10 | 361 | 26 | 3,266 | 847 | 124,394 | 5.6e-4 | 23 s, 115 s | **none** |
| `560f848` | 31 to 38 | 9 | 473 | 32 | 4,323 | 1,173 | 141,048 | 5.7e-4 | 12 s, 39 s | **none** |

115 s is close to the two minutes allowed: an overloaded machine is still the weak spot.

Random `bench` workloads all passed: 30 at `d245c0c` (120 rounds, 282 faults) and 15 new ones at `560f848` (60 rounds, 150 faults).
Of 30 that also rot two disks at once, at `d245c0c`, **2 failed** (seeds 13 and 21), through the test. It allows their last round to
stay unpublished, yet demanded a fault that was to strike at that round's publication. It now excuses that one complaint and no other.
Run again, both seeds happened to publish all four rounds, so that run did not use the excuse.

Three changes to fault tests were judged too. Rot that skips padding, and later strikes every 64 KiB, is stricter than before. The
voters' test proxy holds and drops the same bytes as it did; it no longer passes on the caller's certificate, but no test through
it depended on that. Running no more of those tests at once than there are cores changes no deadline or check.

## On separate machines again, with the final node

The first run on virtual machines came before folding on arrival, direct writes and segments, so it was repeated at ad90c4e.
Five nodes of 2 cores and a recorder, for 490 s: 10 real power losses with unsynced writes dropped, 6 of them on all nodes
at once; two-way, one-way and three-way partitions; pauses of one node and of all; clocks from 8 minutes slow to 8 fast; a disk at
5 MB/s; a full disk; a machine replaced by an empty one; a wiped disk; and 5% packet loss.

136 rounds published and 8 were abandoned on purpose, with 1,362 receipts and 24,202 calls, 3,836 of them of unknown outcome.
The largest error was 6.7e-4. **No violation**, and no node exited by itself. The replacement took longer than planned,
so the faults after it came closer together than in the first run.

One more change to the node followed (560f848), so a shorter campaign ran on that: 330 s, 8 power losses, 5 of them on all nodes,
and the same partitions, skew, slow disk, full disk and wiped disk, but no replaced machine. 92 rounds, 929 receipts, no violation.

## With hung disks and brownouts

Five clusters, three of 3 nodes and one each of 5 and 7, ran seeds 1 to 5 for five minutes: 266 rounds published and 22 abandoned, 2,517
receipts, 55 brownouts and 33 hung disks among the other faults, a largest error of 5.6e-4, and **no violation**.

## A third independent check, after admission, hung disks and the new segments

Again someone who had written none of it listed the promises from the documents, and compared them with the checks.

- **A wrongly refused read was recorded and never checked.** A manifest with a bad signature from a single node would have passed. The check is
  `readable`. Its first form also blamed a node for refusing a shard that the round does not have, as happens when the number of nodes changes.
- **No campaign had an operator in it**, apart from abandoning. `--administer` adds a revocation, rotations and drains, and the checks `revoked` and `rotated`.
  Its first two tries failed through the campaign itself: its banks kept the old key, and then its revoked bank, which no node tells of new nodes, lost
  the cluster once those that it knew were drained. That bank now reads its kit for each round. Seeds 61 and 62 are the same in the run below.
- The documents did not say that a bank which starts in time may be left out, or that slow links need memory. They do now.

Clusters of 3, 5 and 7 nodes as before, at a load average of 30 to 130. The first run's records were checked again with the new checks.

| node's commit | seeds | minutes | published | abandoned | receipts | faults | calls | largest error | recovery, median and worst | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ddd1da5` | 41 to 48 | 10 | 747 | 47 | 6,950 | 1,773 | 208,719 | 5.7e-4 | 7 s, 19 s | **none** |
| `48c43dc`, after both fixes below | 51 to 58 | 8 | 484 | 28 | 4,425 | 1,202 | 148,453 | 5.6e-4 | 9 s, 21 s | **none** |
| `3e05bbe`, `--administer` | 61 to 66 | 6 | 569 | 40 | 4,940 | 603 | 105,837 | 5.6e-4 | 5 s, 10 s | **none** |
| `48c43dc`, `--administer` | 71 to 73 | 8 | 284 | 20 | 2,486 | 304 | 56,718 | 5.6e-4 | 7 s, 19 s | **none** |

The last two also had 98 drains, 307 rotations and 9 revocations, but only 13 wiped, rolled-back or rotten disks. During the third, 30 backups were
taken and each passed its audit; 3 more found the cluster gone, and left the one before sound. No restore was mixed with faults.

### Two bugs, both in the client

**A dead node used up the patience of a bank that was only queueing.** Time in a queue was discounted only if the last of three tries said `overloaded`, and
a dead node is tried last. In a test with two busy nodes and a dead one, a bank gave up after 75 s, against over 10 minutes with three busy ones.
Each try is now discounted by itself (cec6e66).

**Slow banks took all the buffers.** 300 banks at 0.1 MB/s on 3 nodes, with no fault, needed 19 s of a deadline of 31. Each sent its three pieces at once, which is 200 MB
for a node that has 170. In four rounds 96, 55, 26 and, with admission off, 44 banks were left out. A bank that gives its link's speed now starts with no more pieces than
that carries in 6 s (208a89c). Then none was left out and none refused; at a load average of 126, 11 still were left out. That moves the limit, and does not remove it.

### Admission under attack

Stampedes of 80 and 120 banks, with duplicates, late, stalled and equivocating ones among them, met slow disks on two nodes or on all, kills, a pause, a partition
and 200 stalled connections. Every round published, and every duplicate and late upload got its refusal.

**A suspicion that was not borne out.** With 300 stalled connections and no fault, 2 and then all 10 stragglers were left out in two rounds of four, and none in four
rounds without admission. A stalled sender holds a turn for 100 ms, so we took it that these made an idle node look behind. But those runs were confined to cores that other work
was using. With cores to spare, no bank waited over 0.8 s to be admitted, with 300 or 1,000 stalled, and counting only turns that do work changed nothing. So that was
not kept. Admission may still cost stragglers their place on a machine that is short of CPU. In all four runs with 1,000 stalled connections among only 30 banks, with either rule, 1 to 5 banks
were left out; those connections use the banks' own identities, and so probably their quotas. Wrong clocks and a bank that lies about its wait were reasoned about, not tried.

### The changes to fault tests

- **Brownouts and hung disks only add to a seed's faults**, and excuse no exit. Both can fail: with an ack sent before its fsync, `TestReceiptWaitsForSlowFsyncs` failed on `saved`,
  and with a hang never noticed, so did `TestNodeWhoseDiskHangsIsReplacedAndComesBack`. A brownout does take receipts that another fault was waiting to strike at.
- **`bench` now sees a short pause of a node that it had not named.** That node must miss its peers' call and then a ping, so some outage is needed. But a fault that was never carried out
  could claim another fault's node first, and both would pass. A node is now kept for the fault that named it (45125fe). As before, any outage passes for a kill or a pause, whatever its cause,
  and two faults that name one node at one moment can pass on one outage.
- 1,000 segments with damaged headers, lost blocks or a cut end each gave back every untouched record, and no wrong one.
- The simulation's changes are judged in [its own entry](simulation.md#an-independent-check-of-these-changes).

## A last independent check, on the final code

Once more, someone who had written none of it listed the promises from the documents. Each of the ten has a check on the record, except that no server holds the key,
which cannot be seen from outside. **No record is checked for these**, which rest on direct tests, `bench` or the simulation:

- that a round stays open until its deadline, and that a straggler is never held back. The campaign's banks declare no link;
- that a revoked bank can read nothing, and that an upload under a rotated key is refused;
- enrolling, suspending, caps, settings, the operators' log, renewing certificates, revoking a node, backup and restore;
- a bank's repair of a lost piece, deletion, the return to three copies, and the bounds on memory and disk;
- `override`, and an existing etcd cluster.

Judging a change to the simulation led to [one more fix](simulation.md#rot-during-a-drain), so the campaigns were run again after it, at `998fd02`.
The local ones are clusters of 3, 5 and 7 nodes as before, at a load average of up to 140.

| commit | where | seeds | minutes | published | abandoned | receipts | faults | calls | largest error | recovery, median and worst | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `7cfb998` | one machine | 81 to 88 | 10 | 917 | 50 | 8,650 | 2,211 | 222,044 | 5.7e-4 | 3 s, 7 s | **none** |
| `7cfb998` | `--administer` | 91 to 93 | 10 | 557 | 22 | 4,877 | 577 | 87,944 | 5.7e-4 | 3 s, 7 s | **none** |
| `998fd02` | one machine | 101 to 105 | 10 | 536 | 32 | 5,031 | 1,297 | 134,366 | 5.6e-4 | 4 s, 11 s | **none** |
| `998fd02` | `--administer` | 111 to 113 | 10 | 493 | 29 | 4,280 | 589 | 83,871 | 5.7e-4 | 4 s, 12 s | **none** |
| `998fd02` | six virtual machines | | 8 | 131 | 8 | 1,299 | see below | 23,845 | 6.6e-4 | | **none** |

Together the runs with an operator had 109 drains, 369 rotations and 6 revocations.

The virtual machines had the whole [earlier plan](#on-separate-machines-again-with-the-final-node): 10 power losses, 6 of them on all nodes, the partitions, pauses and wrong
clocks, the slow, full and wiped disks, packet loss, and **a machine replaced by an empty one**. No log shows a node exiting by itself; the replaced machine's earlier log went with it.
A run there at `7cfb998` was stopped after 132 s and 32 rounds, to make way for the fix. Its record fails only on the round that the stop cut short.

### Stragglers that skip admission

At `7cfb998`, `every-behaviour.toml` passed, and so did three workloads written for that change. Each had 4 nodes, updates of 4.6 MB, a deadline of 30 s, a front-loaded rush of 1 or 2 s,
8 stalled banks, and duplicate, equivocating and late ones. The stragglers needed 8 or 15 s, and 2 more could not finish. In all 11 rounds no bank that could finish was left out.

| banks | stragglers | besides | worst p99 receipt wait |
| --- | --- | --- | --- |
| 70 | 16 | | 1.0 s |
| 70 | 16 | a kill, two slow disks, a wipe, the leader cut off; one in each round | 12.4 s, with the slow disks |
| 150 | 40 | 100 stalled connections | 1.5 s |

Only the slow disks overloaded these clusters, so this shows that the change does no harm, and not what it gains.

### The changes to fault tests

- **Rot withheld during a drain (`5ee7504`) was weaker, hid a bug, and was replaced**; see [the simulation](simulation.md#rot-during-a-drain).
- **Hangs that go unnoticed (761308e) and a node kept for its fault (45125fe) are stricter**, and excuse nothing new.
- **The shorter wait after a drain (065981c) is stricter.** It allows the next destructive fault sooner, and still waits for the scrub after rot.
- **`readable`, `revoked` and `rotated` can fail.** A real record was falsified in five ways, and four were caught. But `rotated` believed whichever round the cluster named, so a key
  that was put off would have passed. It now requires the next round, and all the records above pass that too.
- `revoked` excuses an update that was first sent before the order returned, however late it counted. `readable` excuses `bad_request` for a shard of a round that never published.

## Once more, after the fix for bundles

One more change to the node followed (`2963c89`), so someone who had written none of it ran the campaigns again, at `89c288e`.
The local ones are clusters of 3, 5 and 7 nodes as before, at a load average of about 50 to 100.

| where | seeds | minutes | published | abandoned | receipts | faults | calls | largest error | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one machine | 201 to 208 | 7 | 659 | 54 | 6,240 | 1,502 | 159,901 | 5.6e-4 | **none** |
| `--administer` | 209 and 210 | 7 | 260 | 11 | 2,276 | 280 | 42,224 | 5.6e-4 | **none** |
| six virtual machines | | 8 | 136 | 7 | 1,392 | the whole earlier plan | 24,328 | 6.7e-4 | **none** |

The virtual machines again had 10 power losses, 6 of them on all nodes, and a machine replaced by an empty one. No log that was left shows a node exiting by itself.
No cluster reached the 256 rounds at which manifests are merged into a bundle. So these runs show that the change does no harm, and do not exercise it.

**The fix is correct as far as it goes.** Its test fails without it, and 300 simulated seeds pass with it. It only adds to what a node knows to be damaged,
and the scrub clears any mark that was wrong. A node could still vouch for a bundle that it has read and that has rotted, until the scrub gets there:

- if the record that it wanted was sound, since it then looks at no other;
- if the other rotten record also has a file of its own, which is taken to be sound without being read. A variant of the test, with that file rotten too, showed this.

Either loses a manifest only if all three archivists' copies are bad during a removal. The first has since been mended, and the second now needs rot that comes
after the drain began; see [the simulation](simulation.md#rot-before-a-drain). The campaigns above were run before those changes.

**The simulation's change is no less strict.** A second rot used to clear the mark that a rotten file had been read. Keeping it can only make a removal spare fewer
copies. It may be a little too strict, since it takes a node to know of a record that rotted after the read.

## After the drain's re-read and the wider gate

Someone who had written none of it listed the promises again, and ran the campaigns at `19af11c`, on one machine at a load average of about 50 to 80.
The [promises that no record is checked for](#a-last-independent-check-on-the-final-code) are the same, with two more: the campaign's rot never strikes a manifest, and
nothing in it aims rot at the start of a drain. Its updates are small, so it says little about admission.

| run | seeds | minutes | published | abandoned | receipts | faults | calls | drains | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3, 5 and 7 nodes | 301 to 308 | 10 | 815 | 61 | 7,648 | 2,089 | 221,648 | | **none** |
| `--administer` | 309 to 312 | 10 | 670 | 37 | 5,775 | 750 | 116,984 | 68 | **none** |
| `--administer`, 3 nodes | 313 | 25 | 367 | 18 | 3,166 | 501 | 69,979 | 39 | **none** |
| `--administer` | 314 and 316 | 9 | 373 | 11 | 3,276 | 380 | 57,070 | 41 | **none** |
| `--administer`, nodes under the race detector | 317 | 9 | 142 | 6 | 1,251 | 183 | 26,362 | 17 | **none**, and no race |

The largest error was 5.7e-4, and the slowest recovery 12 s. A separate script read the records too, for receipts, the chain, the shards' hashes and stale reads, and agreed.

**Every drain finished, and they are no slower.** The longest took 49 s. That includes a pause before the order and up to 30 s of faults, during which it may rightly wait.
No earlier run had been timed, so seeds 314 and 316 were also run on `570fec2`, at the same time: a median of 13.0 s for 42 drains before, and 12.6 s for 41 after.
The files are small here. The re-read is not paced, and its cost with gigabytes of pieces in an open round was not measured.

**Bundles, on real processes.** Seed 313 passed round 256 after 17 minutes. Then came 170 faults and 13 drains, and 1,111 reads of manifests from before that round, all right.
At the end, each of three nodes had all 367 manifests on its disk, with the hashes that readers had seen. Abandoned rounds had cut the first run into 14 bundles.

Rot in a bundle was tried by hand, once: on four nodes, after 262 rounds, the same 7 records were spoilt at two archivists, and the third was drained.
The drain waited, named a round, and returned after 5 s with three sound copies of each. With that node's disk gone, an export of all 262 passed its audit.

**Reading the change found no way to lose data or to hang**, and two things that cost only time. Neither is mended here.

- A node with no shard in a round finds that it has time for all, if it has stored a piece lately, and so stops pacing the uploads that begin there.
- Reading one old manifest now hashes its whole bundle, of up to 16 MB. An export does that for each round.

### The same code on six virtual machines

Another independent check listed the promises, and ran the whole [earlier plan](#on-separate-machines-again-with-the-final-node) once, unchanged, on the code of `19af11c`.

| minutes | published | abandoned | receipts | calls | of unknown outcome | largest error | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 133 | 7 | 1,342 | 24,219 | 3,390 | 6.6e-4 | **none** |

A separate script agreed on receipts, duplicates, refusals, the quorum, the chain, the shards' hashes, stale reads and retention. Every published round was fetched and audited.
The longest gap between two publications was 15 s, during a partition. At the end all five nodes voted and served the last round.

**Every planned fault happened, on time**, and each shows in the nodes' logs or in the record: 10 power losses, 6 of them on all nodes, 5 partitions, 2 pauses, clocks up to
16 minutes apart, the slow, full and wiped disks, packet loss, and a machine replaced by an empty one. That machine and the wiped one each copied the ledger before they served.
No log shows a node exiting by itself; the replaced machine's earlier log went with it.

Two flaws turned up. Neither breaks a promise, and neither is mended here.

- **A node can blame a sound disk.** Twice one logged `cannot write`, because a result's temporary file was gone at its rename. One round had just been abandoned and the other had just
  expired, which is when the sweep deletes a round's folder. The node calls itself unfit until its next write succeeds. Neither was marked down.
- **The recorder keeps every ciphertext**, and had grown to 6 GB of its machine's 8. In a heap profile of a short local run, 96% was updates: each recorded upload points into
  its own. A longer campaign with a model of this size would run out of memory. Nodes and the banks' client do not use that code.

## After groups, partial sums, models and key holders

Someone who had written none of that listed the 13 promises and the smaller ones from the documents, and compared them with the checks.
All runs were on one machine, at a load average of 10 to 160.

**Three things were never tried by a campaign**, and `--harsh` now does them: promise 11 on real processes with a real clock, banks that cheat the key holders
while nodes and holders fail, and slow links. The first can fail: with the wait of 10 s cut to nothing, `saved` reported receipts whose round never published.
`bench` also excused a round from several checks whenever the faults *could* have doomed it. It now does so only if the round did not publish or could not be read.

### Unusual workloads

About 400 workloads were drawn at random from every key, behaviour, fault and target: 2 to 33 banks, 1 to 777,777 parameters, 3 to 12 nodes, with and without groups and holders.
392 ran to their end, with 1,157 published rounds and 1,904 faults. Another 41 were written by hand, with up to 400 banks and 52 nodes. **None gave a wrong answer.** They found:

| what | mended by |
| --- | --- |
| A ledger leader with a link of 0.1 MB/s stopped the cluster for as long as the fault lasted; see [slow-nodes](slow-nodes.md#a-leader-too-slow-to-be-marked) | `385ddb0` |
| With ten holders, a bank on a link below about 22 kB/s got neither a receipt nor `round_closed`. Its claim carries the shares, and had 30 s to arrive | `41c8780` |
| The planner refused a tolerance of 1e-6 at a bound of 8, which it can meet | `e23e6fd` |
| `bench` could not play a very oversize update from a heavy bank, and never gave up on an aggregate whose every copy was lost | `1214cee`, `d531b84` |

Judging a change to the simulation's oracle showed one more. It excused deleting an earlier partial sum whenever the later one had rotted, even if the node knew that.
The node could indeed do so. Both are mended in `f8d62a2`; a unit test shows it, and no seed did.

**Not mended: five workloads stopped in [the case that needs an operator](../docs/guarantees.md#the-limits).** In each, a voter was killed or cut off for good, and before it had lost its
vote, other faults restarted so many of the rest that no majority was left running. The nodes said whom they were waiting for. That is the price of not trusting a restarted disk, but `bench`
counts it as a failure of progress. Two more runs failed after their faults had taken a majority of the ledger, and six because a fault's moment never came.

A bit was also flipped by hand in the leader's database, with the cluster down: in a round's quorum, in the head, in a revocation and in a receipt. None was acted on.

### The campaigns

Nine campaigns of 4 or 5 minutes ran while those fixes were made, with 863 rounds, 1,115 faults and no violation. These ten, of 8 minutes each, ran at once on `6771721`, after the last change to the node.

| seed | nodes | with | published | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 501 | 3 | | 76 | 731 | 215 | 20,979 | none |
| 502 | 5 | `standard` | 83 | 792 | 239 | 21,914 | none |
| 503 | 7 | groups | 91 | 880 | 250 | 23,199 | none |
| 504 | 3 | harsh | 76 | 762 | 182 | 21,196 | none |
| 505 | 9 | harsh, groups | 116 | 1,110 | 171 | 25,067 | none |
| 506 | 5 | harsh, two models | 212 | 1,986 | 137 | 45,576 | none |
| 507 | 4 | harsh, 10 holders | 74 | 650 | 228 | 21,686 | none |
| 508 | 6 | harsh, groups, two models, 4 holders | 299 | 2,717 | 142 | 52,403 | **4, by a mistake in the check** |
| 509 | 3 | orders | 136 | 1,221 | 166 | 23,481 | none |
| 510 | 7 | orders, harsh, groups, two models, 4 holders | 314 | 2,755 | 188 | 52,583 | none |

In all, 1,477 rounds published and 85 were abandoned on purpose. The largest error was 3.6e-6, and 1,036 cheats were rejected. Among the 1,918 faults were 23 losses of two disks,
110 slow links, 28 rotten ledgers and 30 drains. On the same code, the 14 workloads in `workloads/faults`, `every-behaviour.toml` and 39 of the hand-written ones passed, with 213 rounds and 184 faults.

In seed 508, four cheats reached a round before it had opened, and rightly got `round_not_open`, as an honest bank did at that moment. The new check had not allowed for that. A cheat now waits for the
opening, and must still be rejected. Someone else checked that change. The same seed then passed on the same node code, with 323 rounds, 170 faults and 502 cheats rejected.

### What no record shows

- That no node holds the secret key (9), that one lying node or operator can forge nothing (12), and that holders keep an update secret (13). Their own tests cover those; no campaign mixes liars with faults.
- Promise 11 with updates of a real size, whose partial sums take longer to copy.
- A holder's power loss or old disk, wrong clocks, and backup and restore, under random faults.
- A campaign seldom destroys a disk, since it waits for each repair: about one fault in 17 did.

## After low bits, runs, exact sums and letters

Someone who had written none of that checked it, on one machine at a load average of about 70 to 145.

### The fault tests that had changed

| change since `69fb31e` | verdict |
| --- | --- |
| `TestCampaign` excused any fault whose moment never came | **Weaker, and tightened.** A round that publishes has had its receipts and its close, so only a moment that depends on bytes or on a delay is now excused. That is still more than before, on purpose |
| `TestRotIsRepaired` waits for a repair before it rots the other copies, and counts the signatures | As strict. The wait ends at once if the read found nothing, and the test then fails as before |
| The simulated voters put off an election only for a leader's own messages | It makes progress easier, but it is what Raft does. No check of safety changed |
| The simulation tracks signatures, and spares their last copy | Stricter in what it checks. It withholds a few faults that were beyond the limits |
| Checks count how often they applied, and `readable` excuses no missing shard | Stricter |
| Simulated banks fetch low and high bits after round 1; forgeries and damage also strike runs | As strict: the simulation's readers still ask for whole shards |
| A flooding bank asks for the short manifest; fake nodes honour `?after=`; random workloads draw no cheat without holders | As strict. The old forms were refused before they reached what they aimed at |
| Nine tests are left to the long suite; others follow new names and formats, or have lost the floor | The same faults and assertions |

The simulation's oracle takes a manifest's shortcuts from the code that it checks, so it could not see a mistake in those.

### Which promises a record checks

| promise | check |
| --- | --- |
| 1 to 8 | `saved`, `exactly-once`, `same-banks`, `immutable`, `reads-in-order`, `accurate`, `refused`, `one-history`, `quorum` |
| 9, no key on a server | none; `sealed` covers only what banks are given |
| 10, and four of five voters | all checks, and `recovers` |
| 11, any two disks | `saved`, with `--harsh` |
| 12, no single party | **none: no campaign has a lying node.** `sealed` and `expelled` cover small parts |
| 13, key holders | `refused` and `same-banks` for the screen; none for secrecy |
| low bits give the same values; sums are exact; runs are saved like pieces | `same-values`, `accurate`, `saved`, each with a count of those cases |
| banks and nodes pick up their letters; a key starts at the next round | `delivered`, `rotated`; holders only by going on past their first certificate's expiry |
| revoked banks and nodes, abandoned rounds, deadlines, retention | `revoked`, `expelled`, `abandoned`, `deadline`, `immutable` |
| backup, restore and override | `backed-up` and all others, but only where nothing that had published is lost |
| joining, encrypted kits, consent to terms, `stale`, the Python statistics, a bank's bounded share | none; they have their own tests |

Two bugs were planted by hand to try the new checks: a bank that does not verify its restored low bits, and nodes that keep letters back in
every fourth round. One campaign of a minute showed both, in `same-values`, `accurate` and `delivered`.

### The campaigns

| code | seeds | minutes | with | published | faults | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `5d895be` | 601 to 605 | 12 | the earlier options | 1,197 | 1,498 | none |
| `5d895be` to `75d8056` | 611 to 613, 622, 623 | 2 to 6 | the new options, and an external etcd | 423 | 448 | none |
| `0a42dba` | 631 to 638 | 13 to 29 | mixtures of both, and a change of build from `5d895be` | 2,319 | 2,707 | none |
| `c480fac` | 641 to 648 | 13 or 14 | mixtures of both | 1,750 | 2,696 | **one**, below |

In all there were 7,349 faults, 25,258 receipts and 1,076,501 calls, and the largest error was 6.9e-6. Among the faults were 29 outages with four voters of five,
13 of those with an old disk too, 36 revoked nodes, 18 overrides, 27 restores, 39 losses of two disks and 143 drains.

| case | times checked |
| --- | --- |
| a fetch by low bits, against a whole download | 3,047, and 954 that needed the high bits too |
| a fetch of exact sums | 2,646 |
| a receipt for an update sent in runs | 1,267, and 259 after a failed run, by a fault or the bank's own doing |
| a letter picked up | 10,018, of which 1,582 were checks of a node's certificate |
| a backup audited | 340 |
| a read of an early manifest after round 256 | 3,307 |
| a start from the other build | 349 |

**A backup could report success without some banks' signatures.** In seed 642 every node lost power while a backup ran.
The backup asked for a round's signatures only for a few seconds, and then went on without them, even if no node
answered. Its audit failed, and named that round. The next backup fetched them, so nothing was lost, but it would have
been if that had been the last. It was mended after these campaigns: a backup now retries, and then fails with
`unavailable`. Failing whenever a signature is lacking would be simpler, but a cluster that had really lost one could
not be backed up until the round expired. So if all replicas but one have seen the publication and answer without it,
the backup succeeds with a warning. `TestBackupIsNeverSilentlyWithoutSignatures` has these cases.

**A revoked node that was restarted did not exit**, since the ledger was closed to it. The status showed its own account, which advised an override.
A first run of seed 611 was stopped there, through a mistake in the campaign: it took that node's word for who still had a vote. It now asks only the others.
A node that is out of touch now pings a few others, and exits if two refuse it. One would not do, since it may lie (`TestOneNodeCannotMakeAnotherExit`).
Nor would the signed order, since a node can keep one that was never carried out.

Asking whether one node could pass for two showed that it could. Nodes take each other's addresses from the ledger, which a liar can write, and at an
address that began with `http://` nobody had to show a certificate. Such an address, or a redirect to one, also made a voter panic. Banks and key holders
each checked the scheme for themselves, and nodes did not. The transport and the voter now refuse it (`TestNoCallIsMadeWithoutTLS`, `TestAVoterAsksNobodyWithoutTLS`).

## The check repeated after the backup's fix

Someone else again, who had written none of it, listed the promises. [The table above](#which-promises-a-record-checks)
still says which check covers each, and no record covers promises 9 and 12 or the secrecy in 13.

### More fault tests that had changed

| change | verdict |
| --- | --- |
| `TestCampaign` excuses fewer missed faults (`4fb0ec5`) | Stricter than just before, and still weaker than at `69fb31e` |
| The campaign ignores a lost node's own word on its vote, and hashes fetched values | As strict, and stricter. After a restore it also excuses a status with no latest round, which is the documented answer, but it does so for the rest of the run |
| Holders are asked for a second vote in twelve added runs (`c385b38`) | Stricter. With a planted holder that forgets its vote at a restart, 8 of the added runs failed and none of the old twelve |
| The planted "unverified read" is looked for in fewer seeds (`cad0178`) | As strict: a subset of the same seeds must still show it. The filter was chosen knowing which seed does |
| Under the race detector, each test of the simulation has its own process (`f5f7f94`) | The same tests and seeds, but the time limit now applies to each |
| The late bank in the two years' test (`3e45c0d`) | Stricter from its first round on. Before that it may also get `round_closed`, which is right |
| Fake nodes honour `?after=`; tests follow the new format of small files, lose the floor, or read receipts in a new way | The same assertions |
| The split of package `round`, and the new layout of lines | As strict. A script found no test, number, comparison or assertion lost |
| The generated liars were tuned, and a seed's two minutes are now of processor time (`1bfe6b9`) | New tests, with no older form to fall short of. A seed that deadlocks still fails, after 15 minutes. This check did not finish running the planted holes |

### The repeated campaigns

Each of the first two rows is 22 campaigns at once on one machine, of 3 to 7 nodes and 10 to 14 minutes, which between
them have every option. The second followed a last change of names in the node, and shared the machine with the whole
test suite, at a load average of up to 540.

| code | seeds | published | abandoned | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `8a7637b` | 1001 to 1020, 642, 1100 | 3,940 | 296 | 18,255 | 6,641 | 843,758 | none |
| `cad0178` | 1021 to 1040, 642, 1100 | 3,394 | 261 | 15,623 | 5,736 | 800,768 | **3, in seed 1100** |
| `cad0178`, on six virtual machines | 1200 | 149 | 6 | 1,498 | see below | 26,352 | none |

The largest error was 3.8e-6, and the slowest recovery took 40 s. Among the 12,377 faults on one machine were 24 outages
with four voters of five, 22 revoked nodes, 12 overrides, 58 restores, 38 losses of two disks and 128 drains. A separate
script read each record's first model for receipts, the quorum, the chain, the shards' hashes, the fetched values and
stale reads, and found nothing.

**Seed 1100 failed `delivered`, and we believe that the check is wrong.** Round 110 was abandoned while a new key was being
published. Three banks were asking for that round's key, and over two seconds later got `round_closed`. That is what the
client should say once a round is over and its key replaced, but the check allows no refusal at all. All three had the
new key for round 112, its first. The check now allows `round_closed` only after both a rotation and an order to abandon that round.
The campaign was not run again; its record was checked again, and passes. An independent check agreed that the product was right, and found two ways in which
an unanswered order excused too much. Both are closed. It also saw that the same answer about a round that has *published* would be right too, and would still fail the check.

That record also shows that an upload to an abandoned round gets `round_closed`. `docs/protocol.md` said so, and
`docs/guarantees.md` has been corrected.

Seed 642, which had found the backup's bug, passed both times, and all 725 backups passed their audit. But the bug had
struck only one backup in 340, so its own test is the better evidence of the fix.

**The virtual machines** were five nodes of 2 cores and a recorder, with 12 banks and a million parameters, for 520 s. They had 9 power
losses, 6 of them on all nodes, 2 partitions, 2 pauses, a clock 8 minutes fast, a slow disk, a wiped disk and 5% packet
loss. The logs show exactly the 38 starts that this calls for. After one loss of all power a voter stayed away for 45 s,
and the other four published 11 rounds. The longest gap between two publications was 17 s, during a partition.

Not tried: a lying node under faults, wrong clocks under random faults, and an upgrade between different builds, since
the campaigns with `--other-build` changed to the same one.

## The check for the first release

Someone who had written none of the product listed the promises again, and added what the campaigns still lacked.

### Every promise, and what holds a record to it

| promise | check |
| --- | --- |
| 1, saved at the receipt | `saved` |
| 2, exactly once | `exactly-once` |
| 3, the same banks in every shard | `same-banks`, `exactly-once` |
| 4, immutable | `immutable` |
| 5, whole rounds, in order | `reads-in-order` |
| 6, accurate | `accurate`, at 1e-5 and not 1e-3 |
| 7, clear refusals | `refused`, `one-history` |
| 8, no result without a quorum | `quorum` |
| 9, no key on a server | **new:** `keyless` searches each node's kit, data and log at the end, but not its memory |
| 10, faults cost only time | all checks, and `recovers` |
| 11, any two disks | `saved`, with `--harsh`, and only with small updates |
| 12, no single party | **new:** `unforged` and all others, with `--liar`; `sealed`. None for a lying operator or a fork |
| 13, key holders | `refused` and `same-banks` for the screen. No record can show secrecy |
| abandoned rounds, deadlines, retention, the reasons for refusing a read | `abandoned`, `deadline`, `immutable`, `readable` |
| rot is never served or acted on; drains; several models; slow links and hung disks | all checks, under those faults and options |
| revoked banks and nodes; renewals and new keys | `revoked`, `expelled`, `delivered`, `rotated` |
| low bits give the same values; sums are exact | `same-values`, `accurate` |
| backup, restore and override; an external etcd; a rolling upgrade | `backed-up` and all others, with those options |
| joining, encrypted kits, consent to terms, `stale`, a bank's bounded share, the advice on taking a disk away, the privacy budget, the Python statistics, a restore that loses published rounds | none; they have their own tests |

### A lying node among the faults

The liar is a real node behind a front that has its kit, so faults strike it like any other. The front changes a third of its answers
to banks and peers, and forges the ledger in every second round. The generated [liars](liars.md) try far more kinds of lie, but only in the simulation.

One node may stop the service, so the checks must excuse something. The record has each lie, and a lie excuses only the failure of the call that it
was told in, an unverified answer from the liar itself, and refused uploads and an early close in a round whose ledger was forged. It never
excuses what a bank has accepted. Holes were planted to try that, each in one campaign of 40 s.

| planted | caught by |
| --- | --- |
| one voucher is enough | `unforged`, `immutable`, `accurate`, `readable` |
| nobody checks a bank's signature | `same-banks`, `accurate`, `readable`, `one-history` |
| nobody checks the quorum | `quorum` |
| a bank does not compare its receipt's weight with what it sent | `saved`, `refused` |

The first forms of the second and the fourth hole were not caught, because they were no holes: another check in the product still refused the forgery.

### What it found

The first batch had 40 campaigns of 12 minutes on eight virtual machines of 8 cores, just after `cae3117`, with 9,745 faults. None gave a wrong answer, but seven failed.

**Rot in the ledger could go unnoticed for a minute.** In seed 2027, a bit rotted in the database of one of three voters. Eight seconds later
a second voter was wiped, while the third was down. The last 20 entries were then only on the rotten disk, and the ledger stopped and
asked for an operator, as it should. But the voter had needed 30 s to find the rot, where it is meant to look every 2 s. The likely cause is that it rested for a hundred times as long as its last
scrub had taken, and that included any wait for a disk or a pause. In 267 scrubs under faults the median was 3 ms, and the longest 2.5 s.
The rest now goes by the quicker of the last two (`9485ecd`). Measuring processor time would be more exact, but needs code for each system.

The campaign was at fault too. It took the voter's word that it was whole, and so destroyed a second copy of three. With fewer than five nodes it now waits until the
rotten copy is replaced (`5b381fe`, and `2faeee0` after a review). `docs/guarantees.md` had not named this limit.

**The other six failed through the choice of the other build.** It was `e388423`, and `cae3117` had changed the manifest since, as was allowed
before a release. Each build took the other's manifests for damaged, and rounds stopped. The other build is now `cae3117`.

A review also saw that `delivered` would blame a right answer. Since `9a2532b`, a node says `round_closed` for a replaced key as soon as the round has
closed, and the check waited for its publication. No campaign had met that; it is mended in `bccde74`.

### The campaigns

After the fix, 40 campaigns of 12 minutes had 11,445 faults and no violation. They ran just before `5b381fe` was rebased, and lacked only a change to how uploads are read.

**On separate machines**, at `bccde74`: five nodes, four of them also key holders, and a recorder with 12 banks and a million parameters, for 6 minutes.
They had five real power losses, which struck the holders' disks too. Two were on all nodes at once, and after one of those a voter stayed away for 45 s. They also had a
wiped disk, a pause of all nodes, and clocks 8 minutes fast and slow. 108 rounds published, with 995 receipts and **no violation**, and nothing exited by itself.

Still not tried: an upgrade across a change of format, a liar among restores, revocations, drains or new keys, and wrong clocks under random faults.

## The check repeated after the last fixes

Someone else again, who had written none of the product or the checker, listed the promises. [The table above](#every-promise-and-what-holds-a-record-to-it)
still says which check covers each. [The changed fault tests](changed-fault-tests.md#the-last-changes) were reviewed too.

### Is a record really held to each promise?

The checker's own tests use short records that were written by hand. So we also took two real ones, of which one had a liar, and spoilt one
answer at a time, at up to ten random places for each kind.

| promise | what was spoilt | the check that had to complain |
| --- | --- | --- |
| 1 | a bank with a receipt is not in the manifest | `saved` |
| 2 | a sum has another fingerprint | `exactly-once` |
| 3, 12 | a manifest lists an update that nobody sent | `same-banks` |
| 4, 12 | a fetch, a manifest or a shard has other bytes | `immutable` |
| 5 | a node names an earlier round as the latest | `reads-in-order` |
| 6 | an average is off by 2e-5; two banks get different values | `accurate`; `same-values` |
| 7 | an upload is taken after the publication; a damaged piece is taken | `refused` |
| 8 | a manifest has seven banks, and the quorum is eight | `quorum` |
| 9 | a node has the key; a bank is given a piece | `keyless`; `sealed` |
| smaller ones | a bank believes that a published round was abandoned; it keeps an old certificate | `abandoned`; `delivered` |

The right check complained every time: 154 times without a liar, and 138 with one. We also made sound calls fail. Without a liar all 80 were noticed. With one,
4 of 40 refused uploads and 20 of 40 failed fetches were excused. Promises 10 and 11 have no answer of their own to spoil, since they are the others under faults.

### What it found this time

**With the screen on, a repeated commit could get `missing_acks` in place of its receipt.** That breaks promise 7, and happened once, in seed 2328. A bank lost
its receipt and committed again, just after two nodes had lost power. A node checks a commit against its own view of the ledger before the screen, and that view
may lack the first receipt. It then screens the update again, and passed on the screen's failure to read the pieces. Nothing was lost or counted twice,
and the client had its receipt 0.3 s later. The screen's refusal is now believed only once a fresh view agrees, like any other (`3b040d5`).
`TestARepeatedCommitGetsItsReceiptEvenIfTheScreenNowFails` holds a node's view back, and got the same answer before the fix.

**The same campaign then stopped without a verdict, through a mistake of its own.** Its authority wrote no renewal for 213 s of the certificates' 240,
because its turns came while new keys were still being published. The banks' certificates expired, as they should. It now renews first, once half of that time is gone (`fe8535f`).
Only `campaign check` on the unfinished record showed the wrong refusal, so always check the record of a campaign that has stopped.

### The last campaigns

The first two rows are 40 campaigns each, on eight virtual machines of 8 cores. The third has all the fixes, and is 30 of those with new seeds, on one machine
of 32 cores at a load average of up to 500. They have 3 to 9 nodes, or 3 to 7 in the third row, and between them every option. The other build was `cae3117`.

| code | seeds | minutes | published | abandoned | receipts | faults | calls | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `93972b8` | 2300 to 2339 | 11 | 5,244 | 651 | 48,456 | 10,440 | 1,291,596 | **one, and then the expiry, in seed 2328**, which these sums leave out |
| `0f121b2` | 3000 to 3039 | 14 | 6,650 | 738 | 61,601 | 13,439 | 1,664,407 | none |
| `8666241` | 4000 to 4029 | 18 | 5,418 | 646 | 48,524 | 11,476 | 1,474,904 | none |
| `fe8535f`, on separate machines | 3900 | 8 | 138 | 8 | 1,289 | see below | 24,406 | none |

The largest error was 4.0e-6. The second row still had the bug and did not meet it, so its own test is the better evidence of the fix.

| case | at `0f121b2` | at `8666241` |
| --- | --- | --- |
| restore: clusters destroyed and restored | 51 | 46 |
| restore: backups audited | 461 | 302 |
| overrides | 18 | 7 |
| outages with four voters of five | 24 | 28 |
| revoked nodes | 44 | 40 |
| revoked nodes: later rounds checked | 5,156 | 4,666 |
| external etcd: receipts checked | 12,713 | 8,904 |
| external etcd: faults of nodes | 1,424 | 1,200 |
| external etcd: its members killed or paused (not among the faults) | 190 | 180 |
| lying node: faults | 2,935 | 2,554 |
| lying node: false answers to uploads | 2,074 | 1,793 |
| lying node: false answers to reads | 6,752 | 5,544 |
| lying node: changed files for peers | 3,718 | 3,001 |
| lying node: forgeries in the ledger | 343 | 290 |
| renewals published | 219 | 154 |
| new keys published | 483 | 434 |
| letters picked up | 7,091 | 6,678 |
| low bits: fetches against a whole download | 1,977 | 1,947 |
| low bits: high bits needed too, as after a jump, in training | 535 | 521 |
| low bits: fetches after an absence | 223 | 208 |
| exact sums: fetches | 1,756 | 1,650 |
| rolling upgrade: changes of build | 1,580 | 1,564 |
| rolling upgrade: receipts while both builds ran | 7,695 | 7,091 |
| after round 256: reads of early manifests | 1,835 | 1,296 |
| losses of two disks | 51 | 48 |
| key holders: receipts checked | 24,126 | 23,742 |
| receipts for updates sent in runs | 771 | 495 |

**The separate machines** were five nodes, four of them also key holders without the screen, and a recorder with 12 banks and a million parameters. They had seven real
power losses, which dropped unsynced writes. Three were on all nodes at once; after one of those a voter stayed away for 45 s while the others published 12 rounds, and after another a disk was wiped.
They also had a second wiped disk, a pause of one node and of all, clocks 8 minutes fast and slow, 5% packet loss and a slow disk. The nodes started exactly the 27 times that this
calls for, and the longest gap between two publications was 13 s.

### What no campaign covers

- **Secrecy.** No record can show what a bank or a node could work out. The search for keys reads files, not memory, and looks for the banks' keys, not for the holders' shares.
- **The client's own uploads.** The recorded banks send through `internal/bank/remote`. So lags, claims and the Python package rest on their own tests and on the generated [liars](liars.md).
- **Other liars.** No campaign has a lying operator, a fork, or a liar among restores, revocations, drains or new keys.
- **Some faults.** Wrong clocks were tried only by hand, and the separate machines had no partition this time. No upgrade has crossed a change of format, and no restore has lost a published round.
- **Size.** No campaign has more than 9 nodes, 16 banks or a million parameters.
