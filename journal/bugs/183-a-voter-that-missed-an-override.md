# Bug 183: A voter that missed an override publishes a round again

Status: partly mended. What is left is [a limit](../limits.md#b-most-voters-forget-together).

## How it showed

An independent check of the fix of [bug 177](177-the-second-of-two-voters.md) found it on real processes. An override had left two voters, a and b, of which b got its vote last.

1. b loses its disk. Both are given the override with `--disks-are-current`. b acts, with a's log, and a is killed at that moment.
2. A node c is added. b and c publish round 101, and a bank fetches it.
3. b and c are lost, and a starts again. Its `/readyz` offers `--disks-are-current`. Its disk was never put back, so the operator gives that.
4. Round 101 opens again, and publishes with other banks. The bank that had fetched it gets `verification_failed` and a proof of the two results.

It also showed when a had been named as gone in b's override, and turned up later.

A second independent check reran the cases on real processes, with the fix of bug 177 undone. In all three with a pair that a promotion had made, the nodes waited and asked for `--first-round`.
With a pair that a removal had left, the round still published twice.

It found that **the bug is not confined to pairs**. In a new cluster of three, a round published twice in two runs of two:

1. a and b are given an override with `--gone c` and `--disks-are-current`. a acts, and b is killed at that moment.
2. a and a new node publish round 3, and both are lost.
3. b starts again, and c turns up. They are given an override with `--disks-are-current`, and round 3 publishes with other banks. The bank that had fetched it gets `verification_failed`.

In another run a overrode alone, with `--first-round`, and b and c turned up after it was lost. They too went on from before that override, and published a round that it had given up.

## The cause

Recovery took voters that are too few to commit to have committed nothing. But one of them may have carried out an override, and a voter that missed it had no note of that on its disk. With an empty disk in the place of that node, the others even went on with no operator.

For two voters that were left by a removal, this is older than the fix of bug 177: the round publishes twice without that fix too. For two that were left by an override, steps 1 and 3 need `--first-round`, now that that fix is undone.

## The fix

An override now has two steps (`voter/recovery/announcements.go`).

1. The node *announces* it, with the highest term that it has heard of or, with a first round, the first term of its new epoch. Every other voter that answers and has kept its log writes that to its disk. The node acts only once all of them have.
2. A later comparison of logs looks at these notes. Unless the newest log is from a later term, and so shows how the ledger went on, the node that announced must show that it never acted.
   Otherwise the voters wait, and an override needs `--first-round`. That holds whether the node is gone, or answers with an empty or an old disk.

The node shows it by a note of its own, which it writes before it announces and deletes before the new ledger runs. So a crash between the two steps costs no receipt.
An override with a first round writes no such note. A voter deletes the notes about others when it next votes, and takes a damaged note for a damaged log.

The voters that are named as gone get no note, so they must be too few to go on by themselves. One of two and two of four are enough for that. So an override with half of the voters gone now needs `--first-round`.
That rule at first made `TestAnOverrideKeepsWhatAVoterThatStartsLaterHolds` fail now and then: one node of three had just lost its vote, so the loss of one other cost the open round.
It now holds only if half of all the nodes are gone too (`TestOneGoneNodeOfThreeCostsNoRoundThoughAnotherHadLostItsVote`). Where that spares the round, the nodes without a vote that have a log must note the override as well.

**A simpler rule was not taken:** to demand `--first-round` whenever an override goes on without some voter, and delete `--disks-are-current`. Every power cut that kills one machine would then drop confirmed receipts,
against §S4 and §F14. Nor would it be enough. If the node that overrode comes back with an empty disk, the voters go on with no override at all, as §S2 says that they must after the loss of one disk.

## What is left

An override may name half of the voters as gone if it hears most nodes, or more with `--first-round`, and nothing can be written to their disks. If they turn up after all, and every disk that saw the override is lost, they can go on from before it.
That needs `--disks-are-current`, or the other voters' names on empty disks. A round that was given up then publishes, and later the numbers from the first round on are used again.

No rule for the nodes can mend this. Those voters have the same disks, and get the same answers, as in a cluster that has merely lost one disk in a power cut, where they must go on and keep every receipt.
Only the operator knows better. So `--disks-are-current` now also says that no disk was named as gone before, and the runbook has such a disk moved away.
If the operator gives `--first-round` instead, it must be above the rounds of the lost ledger too, as always. The new ledger then outranks the lost one, should a disk of that turn up.

### Three later fixes

| what was left | the fix | its test, which failed before |
| --- | --- | --- |
| The gone voters turned up, and `recover --disks-are-current` went on with them | The operator's kit notes the term of each recovery that it makes. If all the logs end before that, it demands a first round above that recovery's | `voters-that-were-gone-turn-up.txtar` |
| A copy of the overriding node's disk, taken between its announcement and its acting, passed for a node that never acted | Its own note is proof only for the process that wrote it. After a restart, an override that rests on it needs `--disks-are-current`, also among five voters | `TestANodesOwnNoteCountsOnlyIfItsDiskIsCurrent` |
| A node with no log took no note | It is asked to, and must if the override relies on its answer. It drops its notes when it finds a leader, since it may never vote | `TestANodeWithoutALogIsToldOfTheOverrideThatReliesOnIt`, `TestAVoterWithoutALogIsToldOfAnOverride` |

An independent attack found that a `recover` which timed out left no note, though the nodes went on with it. The kit now marks a recovery before it tells the nodes,
and its next command that finds the ledger working makes the note (`a-recovery-that-was-not-awaited.txtar`). A kit that never sees that ledger still has none, since the recovery may have come to nothing.

`recover` does not revoke the gone nodes, as had been proposed. A revocation would be on the same disks as the override, and be lost with them. It would also bar the lost node's kit from coming back on an empty disk.

The gone voters still go on if no operator is asked, which is when all the other voters answer with empty disks and are a minority. They also do on the false word of another kit, or of `sealedsumd override`.
No party that they hear has then seen the override, so [the argument for bug 7](../old-disks-at-most-voters.md) applies.

## The tests

`TestAVoterThatMissedAnOverrideDoesNotGoOnFromBeforeIt` and `TestTwoOfThreeVotersThatMissedAnOverrideDoNotGoOnFromBeforeIt` were expected to fail. They now have more cases, and pass.
`TestAVoterThatMissedAnOverrideRemembersThatItWasAnnounced` runs on real processes. The simulation's `TestMissedOverrides` also interrupts overrides, and catches three planted bugs, each of which takes out a part of the fix.
`TestAMajorityThatWasNamedAsGoneDoesNotGoOnFromBeforeTheOverride` shows what is left, and is expected to fail.

The cases above were run again on real processes. With the three voters of steps 1 to 3, and with both kinds of pair, the nodes now wait and ask for `--first-round`. The run in which a overrode alone still goes back.
The announcement changed the draws of `TestDisasters`, and some of its seeds then failed. In seeds 5352 and 3379 a late answer to an announcement cost a long timeout and a new survey, so it is now repeated sooner.
Seeds 2063, 1035 and 1467 showed faults of [bug 104](104-two-overrides-at-once.md), which are mended. Seeds 4359 and 4624 showed [bug 222](222-a-node-without-a-vote-believes-a-thief.md), which is mended.

## What it cost

- With half of the voters and half of all nodes gone, an override gives up the open round, though the others have every write. The lost voter's kit on an empty disk avoids that, unless [bug 177](177-the-second-of-two-voters.md) is in the way.
- An override waits for a voter that cannot write its note, or that has not been told who is gone. One with a first round that is cut short after its announcement must be given again.
- A lying node can announce an override to a voter that has no leader. The next full stop then needs `--first-round`, unless that voter has restarted beside a running ledger before.
  So can a revoked one, to a node that has neither heard of the revocation nor has that node on its list.
- A voter's report has one more field, and its folder may have one more file. The protocol is now 12.

## The attack

An independent check attacked it on real processes, and found three ways in which a round still published twice, or after it was given up. Each showed twice, and each is mended, the last only in the runbook.

- **A node that had lost its vote was counted, but not told.** In a cluster of three, a is down for long enough to lose its vote. After a power cut, a and b are given an override without c. b acts, and a is killed at that moment.
  b and a new node publish round 3, and are lost. Then c turns up beside a, and round 3 publishes again, with `--disks-are-current` or with b's name on an empty disk. With a as a voter, the nodes waited.
  The override relied on a's answer, but was announced only to voters. Now a notes it too, and the nodes wait (`TestANodeThatHadLostItsVoteIsToldOfTheOverrideThatReliesOnIt`).
- **One gone voter could hide the note.** a and b have old disks, and so are given an override with a first round. c, which is gone, has seen a later election. b is killed as a acts, a later loses its disk, and c turns up.
  Its later term passed for proof that the ledger had gone on, and a round that was given up published, with no operator. Without that election, the nodes waited.
  Such an override now announces its new epoch, and they wait (`TestAGoneVoterWithALaterTermDoesNotHideAnAnnouncement`).
- **The runbook's new advice lacked a condition.** It had the lost one of two voters started with an empty disk, and said that every receipt is then kept. If the other's disk was an old copy, round 3 published twice. With a current disk the receipt was kept.
  That step takes the same word as `--disks-are-current`, though no node asks for it. The runbook now says so. The nodes behave as before.

Both new tests fail without their mends. [Another check](#the-attack-on-the-mends) has attacked these mends.

It also interrupted overrides at four moments: after the node's own note, after another's, as it acts, and just after. It killed that node, another, or all, or paused one for 9 seconds, or had the gone nodes turn up.
It did so with three voters, with and without a first round, and killed nodes among five voters too. Without a first round the open round always kept its receipt, and no wait outlasted the command that `/readyz` asked for.
If an override with a first round has already acted, and is given again on the node that acted, that node stops and asks for a higher first round.

It reran 25 of the earlier cases. The one in which a overrode alone still goes back, and five that were written for the undone fix of bug 177 wait for a first round. No other published a round twice.

By reading, the reason for what is left holds, and it found no rule for the nodes that closes it. The rule about half of the voters buys little, though. Those voters still go on beside empty disks,
and an operator who knows that they were named as gone may no longer give `--disks-are-current` anyway. It guards against an operator who does not know, and costs the open round to one who has no kit of a lost voter.

## The attack on the mends

Another independent check found, on real processes, that **an honest override could wait for ever**, while `/readyz` led the operator in a circle.

1. a is down, and loses its vote. Meanwhile d is added and b is revoked. After a power cut c is lost, and a and d are given the override.
2. d says that a does not know of it, and must be started without the override.
3. Without it, a lacks the operator's word that c is gone, believes nobody, and refuses the note. d then says that a must be given the override.

Before nodes without a vote were told, d acted in step 3. The same wait showed when a was a voter with an old disk, and the override had a first round.

A node that does not have the announcing one on its list now takes the note, unless it knows that one to be revoked. A note can only make nodes wait.
In both cases d now acts, and a joins once it is given the override again, as its `/readyz` asks. In the first, the open round keeps its receipt.
`TestANodeThatBelievesNobodyYetNotesTheOverrideOfOneThatItDoesNotKnow` fails without this mend.
A third check ran the case with an old disk again on real processes, and that of the gone voter that turns up. Both passed. By reading, it found no harm beyond the wait under "What it cost".

The check also had the node without a vote not told, cut off, killed during the announcement, and unable to write its note, and had the gone voter turn up after the announcement.
Each time the open round kept its receipt, once the fault had ended or the command that `/readyz` asked for was given. For a node that cannot write, that advice is wrong: it asks for the command, and does not name the disk.
An override with a first round that was cut short could be given again with a lower one, or be followed by a restore with the same one. Each of these cases ran once.
