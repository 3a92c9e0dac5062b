# Bug 104: Two nodes that are told to override both do so

Status: mended.

## How it showed

It was found by reading, and then by seed 7002722 of `TestDisasters`, once the simulation's operator gave the override on every node that was left. A voter and a node without a vote each
started a ledger of its own, within three seconds.

## The cause

Of several nodes that were told, the first by name was to act. But a voter does not wait for a node without a vote. If it missed that node's answer, it took itself for the first, and so did the other.

## The fix

A node that all must wait for goes before one that they need not. Those all hear each other before any acts, so they agree on which is first.

That does not cover two nodes without a vote that are told while no voter is. The runbook says to tell every node that is left.

## The tests

`TestANodeWithoutAVoteLeavesTheOverrideToAVoter`, which fails without the fix. The seed passes with it.

## The cost

None.

## The attack

Not attacked yet.
