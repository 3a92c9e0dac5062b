# Bug 109: A forged head takes a published round out of the chain

Status: mended.

## How it showed

The generated liars found it once they no longer excused every fork (seeds 200015 and 200052). With all honest nodes up, one bank accepted round 4, and another a round 5 that followed round 3.

## The cause

A round names the one before it, and a node took that from the ledger. It objected only if a bank's claim believed that the other round had not published.

## The fix

A node vouches for a round only if an operator has given up every round between it and the one that it follows (`checkNoneSkipped` in `control/vouch.go`).

## The tests

`TestANodeVouchesForNoRoundThatPassesOverAnother`, and the generated liars.

## The cost

A forger that sets the head's latest round back now stops the rounds until a restore, where it used to get a fork.
A fork is still possible if an operator gives up a round that two nodes have vouched for: see "Two histories" in `SECURITY.md`.

## The attack

Not attacked yet.
