# Bug 130: Honest nodes vouch for a round that names a manifest which was never published

Status: mended.

## How it showed

The generated liars found it at seed 300006. With all honest nodes up, one bank accepted round 3. Another accepted a round 8 that followed round 3 by its number, but named another hash for it.
A bank that sees both reports two histories, and has two honest nodes' signatures as its proof.

## The cause

A round takes the hashes of earlier manifests from the ledger's head, which any node can write. [Bug 109's mend](109-round-passed-over.md) checked the number of the round before, and not its hash.

## The fix

Before a node vouches, it looks for a manifest of the round before that two nodes have vouched for: in its memory, in the ledger, on its disk, and at the other nodes.
It does not hold that against the ledger's record, which the forger could spoil too. The new round's link and shortcuts must follow from it (`checkLinks` in `control/vouch.go`).

If it finds none within 2 s, it goes on, since a lost manifest must not stop the rounds. The forgery then works as before.

## The test

`TestNoRoundPublishesWithForgedLinksToEarlierOnes` in `client`, which fails without the check.

## The cost

One more look at a manifest for each round, which is usually in memory, and up to 2 s if it is lost. A forger that changes those hashes in the head now stops the rounds until a restore, where it used to break the chain.

## The attack

Not attacked yet.
