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

## The tests

`TestANodeWithoutAVoteLeavesTheOverrideToAVoter`, which fails without the fix. The seed passes with it. `TestNodesWithoutAVoteStartNoSecondLedger` is for what the attack found.

## The cost

With five voters, an override that is given only on a node without a vote no longer acts.

## The attack

An independent check ran two more cases through the recovery's state machine, and in both a node went on to override while another could too:

- Two nodes without a vote were told, no voter was, and the two did not hear each other. This had been stated, and left.
- The voters' lists of nodes differed, so that a node without a vote took itself for the first, and a voter did too.

Both are mended, and that further mend has not been attacked yet. By reading, two nodes without a vote can still both override if no voter is told or none is left, they are cut off from each other,
and neither is on the list that the other goes by. An override is only for nodes that are not behind a broken link, and is to be given on all that are left.
