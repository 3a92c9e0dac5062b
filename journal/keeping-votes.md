# A node that is away keeps its vote

## The problem

A voter that restarts trusts no disk, so it needs either a quorum that runs without it, or every voter's log. A dead voter stands in the way of both.
So [the leader removed a silent voter within seconds](ledger-voters.md#moving-votes), even with no spare, down to two.

Five nodes then had three votes after any outage of a site. A write was on two disks ([311](bugs/311-a-pause-leaves-three-votes.md)), and one site had the majority
until the votes had come back ([313](bugs/313-sites-in-turn-stop-the-ledger.md)). We had guessed that a returning node gets its vote soon enough. It takes some seconds, and a second fault can come sooner.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Shrink as before, and let a recovery keep a round whose receipts its witnesses have | It does nothing for 313, and makes the witnesses a second ledger |
| Shrink from five to four | A write is still on three disks, but one site has half of the votes, so 313 stays |
| Take the vote only from a node whose host refuses calls | A site whose processes were killed would lose the round just as a paused one did. Behind a proxy a cut looks like a refusal too |
| Let two running voters vouch for a third that has restarted | The third may have committed with the two silent ones, and come back with an old disk |
| **Keep the vote until a spare or an operator takes it** | Chosen |

## The rule

- A spare catches up as a learner first. Only then is the silent voter removed, and the spare promoted. So a spare that is silent too costs no vote.
- Of five votes, a silent one does not move to another zone if that zone would get the majority, unless one has it already. Without this, seven or nine nodes in three sites still had 313.
  At first that held for voters whose processes had ended too. `TestAZoneIsLostForGoodUnderLoad` then failed, so their votes move as before.
  With spares, a site that was killed and has just restarted can so still meet 313, until the votes are spread again. That stops the ledger and loses nothing.
- A voter that is drained or revoked loses its vote as before.
- Of three voters, one whose host refuses calls still goes at once. It could help no quorum until it had copied a log, and a write is on two disks either way.

## What it costs

It costs nothing while all nodes work. It costs availability after several faults, where a receipt comes first:

- With two of five voters away and no spare, the ledger waits if a third restarts or dies. It used to go on.
- With one of three away and silent, as after a power cut, the ledger waits if another restarts. It used to go on once `replace_after` had passed.
- If three of five die for good, one after another, and none was replaced or drained in between, the recovery gives up the open round. The last two used to keep the ledger.

Either wait ends when the missing nodes are back, or with `recover`. Draining or revoking a dead node prevents it.

## Tests that changed

`TestNoVoteIsOfferedToAnotherNodeOfASilentSite` wanted a vote to move so that one of three sites got the majority. It now has four zones, and is otherwise the same.
In `TestMoves`, the two cases of a dead voter of three now say that its process has ended, and "a whole zone" moves one vote and not two.
`TestANodeThatRanOnWhileCutOffAnswersNothingFromTheThiefsLedger` waited until two of five nodes had lost their votes. It now runs twice: on seven nodes, where they do, and on five, where they keep them.
`TestTwoOfFiveNodesSayWhomTheyAwaitAndGoOnOnceThoseAreRevoked` needs a ledger that outlives three of five nodes, so it now has an existing etcd.
