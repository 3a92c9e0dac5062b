# Bug 192: Two processes of one voter share its vote, and a round publishes twice

Status: mended.

## How it showed

An independent tester of the core found it with unchanged programs, on seven nodes. A voter's machine froze, and its node was started on another, at the same address and with an empty disk.
The network then split, and the frozen machine woke on the side that did not have the new one. Each side had three of five votes, and each published round 2, with other banks. It showed three times of three.

## The cause

A voter that restarts keeps its member in Raft. [The argument for that](../ledger-voters.md) assumed that its earlier run had ended, and nothing made sure of it.

## The fix

Each process draws a random number. Before it gets a copy of the ledger, the other voters commit an entry that gives the member's vote to that number. The database's header keeps the last such entry of each member.
A leader or a candidate puts it in the stamp of each message to that member, even if it has not applied it yet. The code is in `voter/etcdfiles/takings.go`.

A process stops etcd when a message, an entry or a snapshot shows that another has taken its vote since it started, and Raft never sees that message. So the old process acknowledges nothing from that entry on, and votes for no
candidate that has the entry. A candidate that lacks it cannot win, because a majority committed it without either process.

The old process then asks who answers at its node's address. While another process does, it waits and says why. Otherwise it recovers as after any restart, and may take the vote back.

No member refuses another, and no clock or counter on a disk is used. So an old disk, a full stop, an override or a restore cannot shut an only process out. An entry that is late, or that a lying node has forged, makes it recover once more.

If the old process leads, and still reaches the others, the new one does not get the vote until the old one is switched off.

With no quorum, a process gets its vote by comparing logs, and nothing can be committed first. That left the bug open if voters that make a majority with the old process answered the comparison, and were then cut off.
So voters that have compared their logs now [start a new etcd cluster](../new-cluster-after-a-stop.md), in which the old process has no part.

## The tests

In `internal/node/voter`, these fail without the fix:

- `TestAFrozenVoterDoesNotWakeWithAVoteThatAnotherProcessHasTaken`, for a follower and for a leader. It also shows that the old process votes again once it is the only one.
- `TestOfTwoRunningProcessesTheOneAtTheNodesAddressKeepsTheVote`
- `TestAVoteThatWasTakenWithNoQuorumIsRecordedAfterwards`

`TestWhatStopsAProcessWhoseVoteIsTaken`, in `etcdfiles`, has each kind of message. `TestAVoteThatWasTakenWithNoQuorumIsNotUsedTwice` has the case with no quorum, and fails without the new cluster.
In the tester's case the second side now gives no receipt. `TestTwins`, in the voters' simulation, runs two processes of one node on the real Raft.

## What it cost

One more commit when a voter starts, and about 30 bytes in a leader's messages to it. The call for a copy names the process, which is part of protocol 12. The database's header has one more field, which may be absent.
A lying node can make a voter recover again, as often as it likes. It could stop the ledger before, too.

## The attack

An independent check looked above all for harm to a node that runs only once, and found none. In the runs below no such process stopped voting for this reason, and none lost a receipt.

- Four runs of `lab/promises` on three and five nodes, with storms, rolling restarts, kills while catching up, old and empty disks, overrides and restores: 645 rounds, 371 faults, no violation.
- 66 bursts of restarts at most half a second apart, of one node or of all, some while the leader was paused or cut off so that a dead process's requests came late.
- Twice, a voter was cut off for about 12,800 entries after every node had restarted. It took the leader's snapshot, and then made a quorum with one other.
- In the tester's case the second side gives no receipt.

`TestAVoteThatWasTakenWithNoQuorumIsRecordedAfterwards` failed in 2 of 24 runs on a busy machine. Both times the new process had become the leader. A leader sends nothing to its own member, so nothing tells the old process until another leads or stands for election.
The old one then acknowledges nothing either, but it competes for Raft's streams. The test now makes another voter lead before the old process wakes, and passed 60 times of 60.
It was later reported to have hung once in about 25 runs. We had no log of that, and could not repeat it in over 450 runs on a busy machine, more than 130 of them with the race detector.
It also passed 6 times of 6 when the old process's first call to its own address was made to fail. The cause is not known.

By reading only:

- A stopped process that gets no answer at its node's address recovers at once, so two processes can take the vote in turns.
- A process that is stopped, and gets its vote back by comparing logs, does not record that if the other's entry is in its log but not yet applied.

## The fix that was not kept

Before the new cluster, another way was built for the case with no quorum, in about 90 lines, with a mechanism against late reports. Before a process takes its vote by comparing logs, it leaves a claim with every voter, in memory. Until a voter's log has a later entry for that member,
the voter drops the appends and the requests for votes of any other process, and its own stamps tell such a process to stop. Each stamp also names its sender's process. A process that is stopped by mistake recovers again, and so renews its claim.

With that, `TestAVoteThatWasTakenWithNoQuorumIsNotUsedTwice` passed, and so did the other three tests of two processes, in one run each. Two new tests on three real processes failed:

| test | with the claims | without them |
| --- | --- | --- |
| No call of Raft's gets through for a while. One voter restarts, and so forgets the claim, while the node's address leads to the old process. It then makes a majority with that process. | answers without a true quorum, 4 runs of 4 | the same, 3 of 3 |
| Each node has one process. After a full stop and before the first election, a voter gets a dead process's claim, which the test sends. Another voter then dies. | no answer in 30 s, 3 runs of 3 | answers, 3 of 3 |

So the claims make the bug rarer, and do not remove it. And they give a cluster that has no second process a new way to stop: the process that is stopped by mistake needs the dead voter to recover again.
Both need a narrow coincidence, as the bug itself does. The claims would also change the protocol and the path of every message of Raft's, in code that the voters' simulation does not run. They were left out, and so were the two tests.

Voters could hand claims on in their reports, or keep them on disk. That was not built. It would make late claims more common, and would not help once every voter that had the claim has restarted with an old disk.
