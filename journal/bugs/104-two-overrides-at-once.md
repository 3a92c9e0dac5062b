# Bug 104: Two nodes that are told to override both do so

Status: partly mended.

## How it showed

It was found by reading, and then by seed 7002722 of `TestDisasters`, once the simulation's operator gave the override on every node that was left. A voter and a node without a vote each
started a ledger of its own, within three seconds.

## The cause

Of several nodes that were told, the first by name was to act. But a voter does not wait for a node without a vote. If it missed that node's answer, it took itself for the first, and so did the other.

## The fix

A node that all must wait for goes before one that they need not. Those all hear each other before any acts, so they agree on which is first.

Voters go first of all, since nodes may disagree on which others to wait for. A node that nobody waits for does not override while one that all wait for answers. It names that one instead.

## What is left

Two nodes without a vote can still both override, if no voter is left or none has been told. Each then starts a ledger. It also takes one of these:

- They cannot reach each other, and are not both on the list of nodes that each goes by. With five voters there is no such list. `TestWithNoVoterLeftOnlyOneNodeOverrides` shows this, and is expected to fail.
- They hear each other, but each has a log that is as new as any, and their lists differ. Each goes by its own, and may take itself for the first. If a node is missing from its own list, the two may instead wait for each other.

No fix for these has been built. One to try: a node without a vote overrides only once it has heard every node on any list that it was shown, however many voters there are, and such nodes go by their names alone.

## The tests

`TestANodeWithoutAVoteLeavesTheOverrideToAVoter`, which fails without the fix. The seed passes with it. `TestNodesWithoutAVoteStartNoSecondLedger` is for what the attack found.

## The cost

With five voters, an override that is given only on a node without a vote no longer acts.

## The attack

An independent check ran two more cases through the recovery's state machine, and in both a node went on to override while another could too:

- Two nodes without a vote were told, no voter was, and the two did not hear each other. This had been stated, and left.
- The voters' lists of nodes differed, so that a node without a vote took itself for the first, and a voter did too.

Both are mended.

A second check ran 200,000 random cases through the state machine, with two, three or five voters and three other nodes. It drew which were gone, which were told, their logs, their lists, and which answers were lost.
Each node decided once, at the same moment, and every override had a first round. In 68 cases two nodes went on to override, and in 11 all were told and heard each other, and none did.
It read one case of each kind. In none of those had a voter been told, and they are under "What is left".
