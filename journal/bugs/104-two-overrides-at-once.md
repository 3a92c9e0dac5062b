# Bug 104: Two nodes that are told to override both do so

Status: mended.

## How it showed

It was found by reading, and then by seed 7002722 of `TestDisasters`, once the simulation's operator gave the override on every node that was left. A voter and a node without a vote each
started a ledger of its own, within three seconds.

## The cause

Of several nodes that were told, the first by name was to act. But a voter does not wait for a node without a vote. If it missed that node's answer, it took itself for the first, and so did the other.

## The fix

A node that all must wait for goes before one that they need not. Those all hear each other before any acts, so they agree on which is first.

Voters go first of all, since nodes may disagree on which others to wait for. A node that nobody waits for does not override while one that all wait for answers. It names that one instead.

Voters that have a majority left all hear each other. For every other case, a node that was told to override now reports all the nodes that it knows of, and:

- A node without a vote overrides only once it has heard every node on any of those lists, but for those that the operator has named as gone. So does a voter whose lost fellows could have been a majority, since its log may be an old one.
- A node without a vote does not override while a node that was told does not know of it. Nor does a voter, if that node's log is too old to lead it to the present voters. The status names that node.
- Of the nodes without a vote, those that all know of go first, and then they go by their names.

Seed 9100733 then showed another way. Two logs ended with the removal of a voter, and only one knew that it was committed. Two nodes each went by the log that they heard first, and so disagreed on which of them was the first voter.
A node is now no voter, for this purpose, if any log that is as new as the newest has removed it (`TestVotersAgreeWhoOverridesWhileOneIsBeingRemoved`).

Seed 2063 showed a third way, once the mend of bug 183 had changed the simulation's draws. A node's log named five voters, and it then heard that only three had been left, of which two were gone.
It counted those two against the five, took them for a minority, and did not wait for the node that had just overridden. It now counts them against the three (`TestALostMajorityIsCountedAmongTheVotersThatWereLeft`).
In seed 1035 a gone voter turned up just after an override, and told another node that the one that had acted had no vote. That node took itself for the first, fetched the overridden log, and overrode too.
It now starts again if the log that it fetches has been overridden since its survey (`TestScripts`). And a node that hears from one that was named as gone must hear every other (`TestAGoneVoterThatTurnsUpLeadsToNoSecondOverride`).
Seed 1467 was alike, but the second node had the newest log itself. A node that has announced an override now stays the first (`TestANodeThatHasAnnouncedAnOverrideStaysTheFirst`).

## Two that know nothing of each other

Two nodes can still both override if neither knows of the other, and no node that they hear does. That takes disks or kits from times that have no living node in common, and an operator who names all their other nodes as gone.
Each then has the same disk, the same order and the same answers as in a cluster of which only its own side is left. There it must override, so no rule can stop it in only one of the two.

But each needs a first round, and so opens no round until it is resumed. One confirmation by the authority used to do for both. It now [names a random id of the restore or override](../safe-restores.md#one-ledger-for-each-first-round), and the authority confirms a number only once.
`TestTwoNodesThatKnowNothingOfEachOtherOverrideOnlyWithAFirstRound` and the script `one-confirmation-for-two-ledgers` show the two halves.

## The tests

`TestANodeWithoutAVoteLeavesTheOverrideToAVoter`, which fails without the fix. The seed passes with it. `TestNodesWithoutAVoteStartNoSecondLedger` is for what the attack found.
`TestWithNoVoterLeftOnlyOneNodeOverrides` was a known bug, and passes. `TestNoNodeOverridesBesideOneThatItKnowsOf` draws 20,000 cases of logs, lists and lost answers, in which each node decides once, at the same moment.
No two override if either knows of the other, and exactly one does if all were told, and know and hear each other.

## The cost

With five voters, an override that is given only on a node without a vote no longer acts. After the loss of a majority, `--gone` must also name the dead nodes that had no vote, and the status says which.
A node that knows too few others may have to be started again without the override. The report of a node that was told has a list of nodes.

## The attack

An independent check ran two more cases through the recovery's state machine, and in both a node went on to override while another could too:

- Two nodes without a vote were told, no voter was, and the two did not hear each other. This had been stated, and left.
- The voters' lists of nodes differed, so that a node without a vote took itself for the first, and a voter did too.

Both are mended.

A second check ran 200,000 random cases through the state machine, with two, three or five voters and three other nodes. It drew which were gone, which were told, their logs, their lists, and which answers were lost.
Each node decided once, at the same moment, and every override had a first round. In 68 cases two nodes went on to override, and in 11 all were told and heard each other, and none did.
It read one case of each kind. In none of those had a voter been told. The lists of nodes are the mend for them.

A third check only read the lists and the wider rule for `--gone`, for an honest cluster that would wait for ever. It found none: each new wait names a node, and ends once that is started, named as gone, or started without the override.
It ran no new case.

A fourth check killed and paused nodes at each step of an override, on real processes, as [bug 183](183-a-voter-that-missed-an-override.md#the-attack) tells. After each, a round published rightly and all nodes became ready.
It only read the three rules that came with that bug's mend, and the rule that a node which has announced stays the first. It found no fault in them.
