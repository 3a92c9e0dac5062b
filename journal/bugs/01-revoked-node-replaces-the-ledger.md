# Bug 01: A revoked node replaces or deletes the ledger when an honest node restarts

Status: partly mended. What is left is [a limit](../limits.md#b-most-voters-forget-together).

## How it showed

A removed machine was switched on again. It called the healthy voters missing, and advised an override. Once it had been overridden, one restart of an honest node
was enough: the honest nodes took its log or deleted their own, and published rounds were gone. While a node started, a revoked one could also read and write its ledger.

## The cause

Revocations were only in memory, and came from the ledger. A node opened its ports and believed its peers before it had read that. One answer of "you are no member" made it delete its log.

## The fix

- Each node keeps the signed orders on its disk, and loads them before it opens a port. It puts back those that the ledger has lost or that were overwritten.
- A disk may be old or empty, so a node that starts swaps the signed revocations with other nodes, on the ledger's peer port. That needs no quorum. It believes nobody until two have answered that remember the cluster and wait for no
  witnesses themselves, or all the voters that its disk knows of (`recovery.Unheard`). If those are fewer than five, and most of them are starting or silent, or one has answered that is no such witness, it waits for the other nodes too. An empty disk knows of all the nodes in its kit. Revoked nodes are not waited for, nor those that an operator has told this node to be gone.
  An earlier mend believed a lone witness after 2 s. That is deleted.
- Nodes can still be misled if all that they know of have missed a revocation. So a node notes its witnesses before it takes a log, and through which nodes word of an override came to it, and when.
  It passes that on with the word. If a greeting shows that one of them had been revoked by then, and its own orders lack that, it starts again and sets its ledger aside.
- A node that has the revocation does not follow an override that came that way, whatever that ledger now holds. It keeps its own log, greets those nodes, and names them in its `/readyz`.
  So does one that has only been shown the revocation, if they lack it.
- **A greeting also passes on the signed revocations that its node has only been shown.** Otherwise one old disk could hear a node that knows, stop waiting, and be another's second witness beside the revoked node.
  One that a confirmed restore has given up is not passed on.
- **A node that hears of an override or a restore that its witnesses did not know of needs witnesses again.** It may have been cut off since it heard them. Until then it takes no answer from that ledger, even as a client.
  A node that knows nothing of that override is not one of the two witnesses that are enough.
- **After a revocation the leader writes a random value, a seal** (`voter/seals.go`), as soon as the revoked node is no member, and again a few seconds later. The revoked node cannot know it.
  The database's header keeps every seal, so deleting the key takes none away. A node whose database has a seal takes no copy or snapshot of the same epoch that lacks it, and does not drop its log on such a ledger's word.
  It says so in its `/readyz`. Questions name a seal only by its hash. This needs no clock, and a sound ledger has every committed entry, so it is not refused.
- **Raft's own messages are checked against the seal too** (`etcdfiles/stamps.go`). A member that leads, or asks for votes, stamps each such message with a short hash of every seal in its log, applied or not.
  A member that has applied a seal drops the message if the stamp lacks it. Raft would never elect a member that lacks a committed entry, so no sound leader is refused. Answers have no stamp, so a member that is only behind still votes and catches up.
  An earlier attempt asked for a report at each Raft request, and applied the forged write all the same in five runs of five. A report comes too late, and etcd opens its streams by itself.
- A restore or an override with a first round begins a new epoch, which needs no seal. So a node takes a copy of a new epoch only after a report has told of it, with its sources.
  If one reaches it through Raft, it says that among its sources, and no node with a seal follows.
- A seal says how many revocations came before it. If a node's log has sealed all that the node keeps, they came before any override that supplants that log. It then refuses a revoked source whatever the dates say.
- A node gives up its log only when a second running member confirms that its vote has moved. A report counts only under the name in its certificate.
- A revoked node exits when two others refuse it. When one does, its `/readyz` says that, in place of the advice to override.
- Orders from before a restore give way only to a restore that an operator has signed for. The node's note of what it has vouched for follows, so it goes back to work.

## What is left

**Nodes that know of no node with the revocation** follow the revoked node's ledger, and answer from it. All the nodes that they must hear have then missed it too, or are revoked.
`TestOldDisksThatKnowOfNoNodeWithARevocationAnswerNothingFromTheThiefsLedger` shows this with two disks from before the cluster grew, and is expected to fail.
They have the same disks, and get the same messages, as in a cluster that never grew and revoked nobody, so no rule can make them wait in only one of the two. That also covers two cases without a test of their own:

- One node whose disk has gone back to a time when the revoked node was the only other voter. It looks like a restart of one of two voters while the third node is dead.
- Nodes with empty disks whose kit names no node that knows, and is not revoked.

Seeds 4359, 4624, 410005, 411571 and 417328 of `TestDisasters` had been put down to this. Traced, they all took another route, where a node did know of one with the revocation. That is [bug 222](222-a-node-without-a-vote-believes-a-thief.md), and is mended.

**A node that is cut off, beside a revoked voter with a changed program.** If the two were a majority of the voters that the node knows, the revoked one need not override. It leads, or votes, as if nothing had happened.
The node gets the same messages as in a cluster whose other voters have died, and where nobody was revoked. That cluster must go on, so no rule can stop it in only one of the two. This has no test of its own.

In all these cases the misled nodes answer wrongly, but a node with the true ledger keeps its log. A thief with a changed program can still harm that ledger, because it knows the true log up to the first seal.

**A log has no seal between a revocation and the first one that reaches its database.** That took 76 to 297 ms in six runs on three idle nodes, and lasts for as long as the revoked node keeps its vote.
If a voter stops just then, only the sources of an override protect its log. They go by clocks, so a revocation that is dated later than the misleading is missed.
`TestALogWithNoSealYetDoesNotGiveWayToAForgedOne` shows a forged ledger that is taken, and is expected to fail. A database that has rotted has no seal either, and its node is then like one with an empty disk.

Three fixes were built, and run on real processes. None was kept.

| what was built | what was run | why it failed |
| --- | --- | --- |
| A seal in the same write as the revocation, so that no log has one without the other. | Three nodes, of which a follower or the leader was revoked. Its kit had a watch on the seal's key. | The revoked node had the seal in 6 runs of 6, both in its own log and through the watch. No node shuts it out before that write is applied. |
| A seal just before the revoked node loses its vote, while the leader sends it no entries. | The same. | The seal stayed secret in 6 runs of 6, but came 37 to 374 ms after the revocation, which is no sooner. By reading, it does nothing for a node that had no vote, and holds up writes if the revoked node's ack is needed. |
| Each node notes, and passes on, all the nodes from which it has taken a report or a copy. A log with a revocation and no seal refuses a ledger that names the revoked node among those. | The test above, which then passed. Also five honest nodes, whose followers restarted before their leader was revoked. One then started with the revocation, and a log from before the seal. | That node refused the only ledger there was in 2 runs of 3, and asked for an operator. Without the rule it was ready in 3 of 3. A sound ledger has passed through the revoked node too. |

While the revoked node has a vote in the stopped voter's log, no rule can do better without trusting clocks. It may rightly have gone on to lead the others, and the voter must then take what it sent them.
Or the others may have lost their disks, and have been sent a forgery that continues the voter's log in every entry. The voter and those others hold the same disks in both cases.

One idea has not been built, for a node that had lost its vote before it was revoked. Every node would keep a chain of hashes over the log, and the last index that it took from each node, directly or not.
A voter could then ask that a ledger continues its own log, and took nothing from the revoked node after that lost its vote. This changes every copy, snapshot and append, and would leave the case above.

**A misled node was taken for one that is only behind.** This is [now mended](#comparing-records-at-a-seal). The thief gives it a forged database with the term and index of a true entry from before the seal, and commits nothing after that.
If the node still has its vote, the true leader later sends it the entries that follow, with the seals. Its answers and its copies then pass for true ones. No seal can tell, since the node has them all.
`TestAMisledVoterDoesNotPassForOneThatIsOnlyBehind` showed this on real processes. The misled member had the seal, and answered without a confirmed write.
It must keep running: a voter that starts beside a quorum takes a new copy, which mends it.

Two small fixes were built, and run on real processes. Neither was kept.

| what was built | why it failed |
| --- | --- |
| etcd's own comparison of the members' hashes, once a second. | The member still gave the wrong answer, and writes went on with no alarm, in 3 runs of 3. etcd passes over a member that lacks the leader's revision. By reading, its hash is a CRC-32, which a thief can match, and its alarm stops all the members. |
| A follower that applies a seal stops, and takes a new copy as at a start. | The test above passed in 3 runs of 3. But two honest voters of three then stopped for good when the third was dead: `TestAVoterThatHasMissedASealStillVotesAndCatchesUp` failed in 3 of 3. |

A larger fix was left for later: members compare a cryptographic hash of their records at one revision, before one that has missed a seal answers, leads or gives copies.
It needs a hash that compaction does not change, and two members that agree, or one liar's word would make a sound member give up its database.
A last review of these cases found no smaller fix, and built nothing. The chain of hashes above has not been tried, nor shown to be impossible.

Two earlier fixes were built and rejected too. In one, a node was no witness while its own orders lacked a revocation that it had been shown. An order that was never carried out would have kept it from being one until it restarted.
In the other, nodes passed on the witnesses by which they had taken a log, and refused any ledger that rested on one that had been revoked by then. That also refused sound ledgers, as it went by clocks.

## The tests

In `lab/fault`: `TestARemovedNodeCannotReplaceTheLedger`, `TestANodeThatHearsOnlyARevokedOneAnswersNothingFromItsLedger`, `TestTheTrueLedgerOutlivesAThiefsThatHasTheRevocationToo`,
`TestTwoNodesThatMissedARevocationAnswerNothingFromTheThiefsLedger`, `TestARemovedNodeThatStartsAgainExitsAndAdvisesNoOverride` and `TestADiskWithOrdersFromBeforeARestoreGoesBackToWork`.
In `lab/liar`: `TestARevokedNodeCannotHarmTheLedgerWhenAnotherRestarts`, `TestNodeCannotUndoAnOrderByDeletingIt` and four in `after_revocation_test.go`.
Quick ones: `TestTheLogSaysWhichWitnessesANodeWaitsFor`, `TestWhomANodeThatStartsBelieves`, `TestOneNodesWordDoesNotTakeALogAway`, `TestOrdersThatTheLedgerHasLostArePutBack` and `TestKeptOrdersGiveWayOnlyToARestoreThatAnOperatorHasSigned`.
`TestTheTrueLedgerDoesNotGiveWayToMisledNodes` has three routes that were found by reading: the thief has filed its own revocation, the misled node took no log, and it heard only other misled nodes.
The voters' simulation has a revoked node that overrides, in `TestDisasters`. It has no seals, since its thief forges nothing.

`TestTheTrueLedgerOutlivesAForgedOneThatShowsNoOverride` and `TestAWitnessThatHasOnlyHeardOfARevocationMisleadsNobody` were known bugs, and pass.
`TestANodeThatRanOnWhileCutOffAnswersNothingFromTheThiefsLedger` has the node that keeps running, on real processes.
Quick ones for these: `TestANodeThatWasCutOffNeitherFollowsARevokedOneNorVouchesForIt`, `TestWhichLedgersALogWithASealGivesWayTo` and `TestAForgedRestoreThatNoNodeToldOfIsNotFollowed`.

`TestARunningVoterTakesNoEntriesFromALogThatLacksItsSeal` was a known bug on real processes, and passes with the stamps. `TestWhomAMemberWithASealLetsLeadIt` is the quick one,
and `TestAVoterThatHasMissedASealStillVotesAndCatchesUp` has an honest voter that is behind.

## The cost

One file is written for each order, and a start takes one more call to each of up to eight nodes. The peer port has a new call, without which a node cannot join. Greetings and reports name the sources of an override, and a greeting says whether its node still waits.
The data folder has `orders/`, `ledger/relied` and, for a moment, `ledger/misled`.

With one node of three dead, a second that comes back with an old or empty disk waits for the dead one, or for an operator. It used to go on (`TestAnEmptyDiskBesideADeadNodeWaitsAndLosesNothing`).
An override must be given on every node that is left, and on new nodes that join a lone survivor. While a node is missing after a full stop, the others say which flags an override needs only once they have been given `--gone`.

A node that keeps running through an override now waits as one that starts does, so it may need the override too, as the runbook always asked.
`TestFourVotersFromBeforeAnOverrideWaitForTheFifth` had told only one of three nodes, which to the other two looked just like a thief's override. It now tells all three. A signed revocation that a node has kept back, and then shows, spreads with the greetings, and a restart no longer ends that.
Each revocation costs two writes, or a few more if the leader changes. Each adds about 30 bytes to the database's header, which keeps the last 1,024 seals. A disk whose last seal is older than those has to be moved away by an operator.
If the ledger has gone back behind a seal, a node that has that seal now waits for an operator, where it used to set its log aside and join. Reports and copies are asked for with a seal's hash.

A leader's heartbeats and requests for votes, and a few of its appends, carry 8 bytes for each seal. There is no new call. The leader looks through the entries that it has not applied each time it sends, which was not timed.
etcd has no hook for stamps, so the node replaces a private field of etcd's, which a new version of etcd may rename. No member would then start. A voter that runs, and is more than 1,024 seals behind, now follows no leader either.

## The attack

An independent check read the greeting, the kept orders and the recovery, and found four faults. Each has a test that was seen to fail without its mend. A second check read these further mends, for an honest node that sets a sound ledger aside and for a damaged `relied` note, and found nothing new.
It ran three tests of disks from before a restore on real processes, and the tests of deleted orders in `lab/liar`. It tried no new attack on running nodes.

- **Two nodes with new disks were each other's second witness.** Both took the thief's ledger, and when the third node came back it gave up the only true one for theirs. A node now notes whom it has heard, and when,
  before it takes a log. It sets that ledger aside if a greeting shows that one of them had been revoked by then, and its own orders lack that. The note outlives a restart, which used to make it forget a sole witness too.
  This compares an operator's clock with the node's. If they differ, a revocation is missed as before, or a log is set aside without need.
  `TestTwoNodesThatLostARevocationDoNotPassOnTheThiefsLedger` on real processes, and more cases in `TestWhomANodeThatStartsBelieves`.
- **A revoked operator and one node could take back any order, even that revocation.** The node forged a restore, the revoked kit confirmed it, and kept orders gave way at each node's next start.
  A confirmation now counts only from an operator whom the kept orders have not revoked. `TestARevokedOperatorCannotSignItsRevocationAway`
- **A revoked operator's signature could make a node set its ledger aside**, by revoking its sole witness in a greeting. `TestWhichShownRevocationsANodeBelieves`
- **One disk from before a restore could have a sound node shut out**, by showing a revocation that the restore had given up. Such an order now gives way to a confirmed restore, as the others do. The same test.

By reading only:

- Orders that are put back after a restore or an override cannot confirm it, since an earlier confirmation names a lower round. They never overwrite another signed order. Of two competing chains the ledger keeps the first,
  and a running node that has the other needs a restart.
- A node takes a leader's copy on that one node's word. A revoked leader is the case above. One that is not revoked can [write to the ledger](../../SECURITY.md#orders-that-a-node-has-not-seen) anyway, so a second word would add nothing.
- A node that has kept back a signed revocation, which was never carried out, can show it. That shuts its subject out of another node's ledger ports, and can make that node set its log aside.

A third check attacked the rule that replaced the lone witness, and the sources of an override.

- **The argument that two nodes which missed a revocation cannot be saved was wrong.** It said that they could only wait for every node at every start. But a ledger that runs has nodes that are long past their start, and one that
  does not waits for all its voters anyway. So a node that still waits for its own witnesses is now none. `TestTwoNodesThatMissedARevocationAnswerNothingFromTheThiefsLedger` was a known bug, and passes.
  By reading, one old disk beside one empty one had been enough too. The simulation had left both cases out, and now has them.
- **The forged ledger had only been argued.** It was run on real processes, and the true ledger gave way. See above.
- **A waiting node's log advised founding a new ledger**, though it had heard a node that runs one. It now says what `/readyz` says. The [fault campaign](../calamities.md) had seen this in two empty nodes whose kits named a dead node that was only draining.
  They still wait for that node, on purpose: it may be alive and know of a revocation, and only their one witness says that it is down.
- By reading, the rule adds no wait to a first start, to growth from one node whose kit lists only nodes that run, to a rolling restart, or to a node that joins two running ones. A node that joins a single one waits for every node in its kit, and names them.

A fourth check attacked the rule that a node which still waits is no witness.

- **It got round it, by running the greetings in memory.** The second old disk need only have finished waiting. See "What is left". The check changed none of the program.
- By reading, it found no start at which the rule waits for good while the comparison of logs would go on, but for the old lists of [bug 117](117-waiting-for-a-removed-node.md). It went through one to five voters,
  with and without a dead node that has no vote, at a first start, a restart of one, two or all, a restore and an override.

A fifth check attacked the seals and the second asking of witnesses, above all for an honest cluster that would wait for ever.

- **The node that was cut off could stall until it restarted.** The mend had caused that. It kept the thief's answers from calls, but not from watches, which etcd's client resumes by itself.
  The thief's ledger said that its history began at revision 2^32. The node then watched the true ledger from there, heard nothing, and answered nobody. The stacks of a stalled node showed that revision.
  Watches are now checked as calls are, and `TestAWatchTakesNothingFromALedgerThatIsNotAdmitted` failed without that. On real processes it showed once in 24 runs.
  With the node's watch pinned to the thief, it took that revision in 2 runs of 6 before the mend, and in none of 18 after it.
- **Most timeouts of the test of that node were the test's own fault.** The fault rig delivers late what a cut has held. In six runs of nine the node wrote the true revocation to its disk as the link came back,
  so it rightly refused the thief, and never said that it waited for witnesses. By reading, that came through a watch on another voter. The cut now loses what it holds, and the test fails if the revocation arrives.
  Without the second asking of witnesses it still fails, since the node answers from the thief's ledger.
- **A voter could refuse the true ledger for good.** It took a committed entry for a seal, but etcd applies no write while its quota is used up. A voter that restarted then asked the others for a seal that no ledger has.
  Only a seal in the database counts now. That was found by reading, and `TestASealThatEtcdMayHaveRefusedIsNotAskedOfOthers` failed without the mend. It fills no real quota.
- **A forged override with a first round was followed if the operator's clock was ahead.** A sealed revocation now needs no date. `TestASealedRevocationCountsWhateverItsDate` failed without the mend.
- The other two ways to harm the true ledger had only been argued. Both are real: see "What is left".
- By reading only, it found no new wait after a restore, an override, a change of leader while a seal is owed, or the rebuilding of a rotten database. A node that lies and is not revoked can write 1,024 seals,
  and so make a voter that was stopped wait for an operator.

A sixth check attacked those three further mends, above all for harm to an honest cluster, and found none. It ran their tests again, and the rest was by reading.

- A watch is refused only when a call to the same member would be. It then ends, and the node starts another, so it follows as soon as it has its witnesses.
- A sealed revocation does not count against a node that overrode honestly and was revoked later. Each override replaces the sources, and a later revocation makes the node's count differ from its seal's.
- A member that is not revoked could still cause the same stall through a watch. That is [bug 140](140-a-false-compaction.md), and is mended.
- **The 1,024 seals of a lying node break no promise.** [Whoever holds a node's kit may stop the service](../../SECURITY.md), and can do so more simply by spoiling the ledger's records.
  The stopped voter keeps its log, takes no false one, and says in its `/readyz` why it waits. The operator, who must revoke the liar anyway, moves its disk away. The promise of recovery with no operator is for faults, and not for lies. This has no test.

A seventh check attacked the stamps, for harm to an honest cluster, and found none. It did not forge Raft messages.

- On real processes, five nodes with an added model went through two revocations, an old disk from before a seal, an empty disk, two new nodes, a full stop, an override and the deaths of leaders.
  A node that had a seal was also paused while three old disks overrode without it, and then joined them. Two runs under load, with revoked nodes, restores and overrides, broke no promise in 359 rounds.
- By reading, etcd needs its own type of transport only in two hooks for its tests, which a node never calls.

## Comparing records at a seal

A member now hashes all its live records, with their revisions, as it applies a seal (`etcdfiles/sealed_state.go`). Compaction does not change that hash. The database's header keeps it, and each stamp has a short hash of it and the seal.

- A member whose hash differs from that of its leader, which had applied the seal first or wrote it, takes its database for damaged. It notes that before it answers from the seal's entry, and then takes a new copy.
- If it differs from any other's, it drops that one's messages, and both keep their records. Either may be the misled one.

We had thought that this needs two members that agree, or a liar could make a sound member give up its database. But a leader can do that anyway, by sending a snapshot.

`TestAMisledVoterDoesNotPassForOneThatIsOnlyBehind` failed before, and passed five times in a row with only its mark removed. So did `TestAVoterThatHasMissedASealStillVotesAndCatchesUp`, which the second small fix had broken.

Each seal costs one reading of the records, during which the member applies nothing else. Stamps are 16 bytes longer, and the header has one more optional field. Older programs pass over both, and get no protection.
A misled member that applies the seal before its leader does can answer until the next heartbeat.
