# Old disks at most voters

## The problem

If most voters get old disks, and the rest had missed the last writes, the ledger goes back ([bug 7](bugs/07-evidence-of-a-loss.md)). The earlier argument that no fix exists assumed that the cluster must go on.
But the brief lets it wait. So the question is for what it could wait.

## What was built

| the case | the evidence that had gone unused | what happens now |
| --- | --- | --- |
| The copies are from before the cluster grew, and a new node runs | Its calls | The founders [hear it](bugs/07-evidence-of-a-loss.md#disks-from-before-the-cluster-grew), and lose nothing |
| The third voter is only slow | Its log | A receipt [waits for that log](third-log.md). A publication does not |
| The third voter went down after the copies were made, as with last night's snapshots | It had seen the other logs get further | The voters wait, and name the old disks |

For the last, each voter asks the others how far their logs are, once a second while the ledger changes, and notes that (`voter/held.go`). A log that ends before such a note has certainly gone back.
If those and the empty ones are a majority, the voters wait as for empty disks. `recover --missed-nothing` then keeps every receipt, and `--first-round` gives up the rounds in doubt.
The tests are `TestTwoOldDisksOfThreeThatTheThirdKnowsToBeOldStopTheLedger` and `TestVotersWaitIfMostOfTheirLogsAreKnownToHaveGoneBack`.

It costs an operator's word where most disks went back at a full stop and the rest had in fact missed nothing. That used to go on by itself. Inside the fault model nothing changes.
So four tests now give `--missed-nothing`, and demand all that they did before: `TestOldMembershipDoesNotComeBack`, `TestFoundingHappensOnce`, `TestTwoNodesThatMissedARevocationAnswerNothingFromTheThiefsLedger`, and the campaign's `old-disks` on three nodes.

An independent attack found a gap. Two old disks of five and one gone voter were not counted together, so `recover --gone` went on with no further word, and a round published twice.
Silent voters now count towards that majority (`TestLogsThatHaveGoneBackCountWithTheVotersThatAreGone`).

Two wider rules were not taken.

- To wait whenever most logs lack a committed entry needs no notes. But that is also so with one old disk and one voter that is behind, which is inside the fault model.
- The voters do not wait if one of them has run throughout and knows of no entry that it lacks, though it may have been cut off. It sees the same as when the others died at the moment of the cut, and `rollback.toml` demands that rounds then go on with no operator.

## Beside a very slow link

[Two runs had hung](bugs/226-two-lost-disks-in-the-workloads.md) when two of three nodes were rolled back at a publication, while the third's link carried 0.03 MB/s. We repeated that on a loaded machine.

- With the link left slow, the round could not be read within a minute in any of 15 runs. In the six whose reasons were read, the two were waiting for the third's answer or its log.
- With the link mended after 20 s, three runs of seven gave the same manifest within 14 s. In the other four the ledger ran again, and the round could not be read within 40 s. In two of those the third node had exited, as it does when its ledger goes back.

So the hangs are a safe wait, or very likely bug 7 itself. No run gave another manifest. These runs came before the rule that a voter which has run on objects if it knows that it is behind.

## What no rule can do

Take three voters, and two runs.

1. The power fails at all three at one moment, and comes back a day later.
2. At that same moment the third voter dies, and the disks of the other two are copied. Those two give a bank a receipt. A day later they get the copies back, and all three start.

From that start on, each node has the same bytes on its disk, the same clock and the same messages in both runs, until that bank or an operator speaks. So a rule that is safe in the second run does one of these in both.

| the rule | what it breaks |
| --- | --- |
| Gives no receipt while a voter is dead | Rounds must go on with one node of three down. Nor is it enough, since all three disks can be copies |
| Waits for every bank after a full stop | One absent bank stops the rounds after each power cut. Any bank may be the one with the receipt |
| Waits for an operator after a full stop | The cluster must come back from a power cut by itself |
| Asks a store outside the nodes | That is one more voter, whose disk can be old too |

None of them brings the receipt back, since no disk has it. They could only turn the wrong answer into a stop.

The same two runs exist if the cluster grew after the copies and the new nodes are silent, if a node was revoked after them ([bug 1](bugs/01-revoked-node-replaces-the-ledger.md)),
and if every disk that saw an override is lost ([bug 183](bugs/183-a-voter-that-missed-an-override.md)).

## Revocations that banks hold

It was proposed that banks and operators show the nodes the revocations that they know of. That was not built, since it cannot close the case.
A bank that has not called since the revocation has nothing to show. It and the nodes with old disks are then all as they would be if nobody had been revoked, and it gets the revoked node's answer.
