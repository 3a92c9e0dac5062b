# Bug 130: Honest nodes vouch for a round that names a manifest which was never published

Status: partly mended.

## How it showed

The generated liars found it at seed 300006. With all honest nodes up, one bank accepted round 3. Another accepted a round 8 that followed round 3 by its number, but named another hash for it.
A bank that sees both reports two histories, and has two honest nodes' signatures as its proof.

## The cause

A round takes the hashes of earlier manifests from the ledger's head, which any node can write. [Bug 109's mend](109-round-passed-over.md) checked the number of the round before, and not its hash.

## The fix

Before a node vouches, it looks for a manifest of the round before that two nodes have vouched for: in its memory, in the ledger, on its disk, and at the other nodes.
It does not hold that against the ledger's record, which the forger could spoil too. The new round's link and shortcuts must follow from it (`checkLinks` in `control/vouch.go`).

## What is left

If it finds none within 2 s, it goes on, since a lost manifest must not stop the rounds. The forgery then works as before, and the liar can bring that about alone.
It publishes the round before with no vouchers in the record, so no honest node can make that manifest. `TestNoRoundPublishesWithAForgedLinkToAManifestThatIsHidden` shows it, and is expected to fail.

We tried to have the node wait until it finds the manifest. That test then passed. But an honest cluster that had lost a manifest with its drafts did not publish its next round, so we undid it.

We then built a second check, for a node that finds no vouched manifest. It made one from its own draft of that round and the results that it had added up itself, and held the new round's links against that.
A node with no draft went on, so nothing waited. That test then passed, as did `TestBanksMendARoundWhoseManifestIsLostAfterAForgedRetirement`. The forged round also stayed unpublished when we spoiled the record's results and restarted the nodes.
But it published when the honest node that vouched had been away during the round before. That node has no draft, and the one that has a draft cannot hand it over without vouchers.
By reading, the liar can also get round the check alone, by deleting the record of the round before. So it would have changed the attack and not ended it, and we left it out.

An idea that has not been built: keep the hashes of the manifest's two lists in the round's record. A manifest without its lists could then always be made from the ledger, and checked against its vouchers.
A node could wait for that, since only a forger could take it away. The first round after a restore would need an exception, and a record without its vouchers would stop all later rounds.

## The test

`TestNoRoundPublishesWithForgedLinksToEarlierOnes` in `client`, which fails without the check.

## The cost

One more look at a manifest for each round, which is usually in memory, and up to 2 s if it is lost. A forger that changes those hashes in the head now stops the rounds until a restore, where it used to break the chain.

## The attack

An independent check found, by running it, that the liar can hide the manifest, as told above. The bug had been called mended.
By reading, another model's manifest does not pass for the one that is sought, and nor does one with fewer than two vouchers.
