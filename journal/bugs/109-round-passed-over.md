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

An independent check read the fix against every rule that uses up a round's number: an abandonment, a restore, an override, two of those in a row, and a model that is added again after a restore.
Each leaves a signed gap before the next round opens, so it found no honest round that is refused. It found no way round the check.
A forger that makes the numbers leap now also stops the rounds until a restore or an override, since an operator can abandon only the newest round. The test fails without the fix.
