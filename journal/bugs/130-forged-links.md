# Bug 130: Honest nodes vouch for a round that names a manifest which was never published

Status: mended.

## How it showed

The generated liars found it at seed 300006. With all honest nodes up, one bank accepted round 3. Another accepted a round 8 that followed round 3 by its number, but named another hash for it.
A bank that sees both reports two histories, and has two honest nodes' signatures as its proof.

## The cause

A round takes the hashes of earlier manifests from the ledger's head, which any node can write. [Bug 109's mend](109-round-passed-over.md) checked the number of the round before, and not its hash.

## The fix

Before a node vouches, it needs a manifest of the round before that two nodes have vouched for. The new round's link and shortcuts must follow from it (`checkLinks` in `control/vouch.go`).

A published round's record now keeps the hashes of the manifest's two lists. So all that the vouchers signed can be made again from that record, even if every copy of the manifest is lost (`BareManifest` in `rules/manifest.go`).
The record proves itself by its vouchers, so it does not matter who wrote it. The last published round's record never expires, and a backup has it, so a restore needs no exception.

If the record proves nothing, the node looks for the manifest in its memory, on its disk and at the other nodes. If it finds none, it does not vouch, and says why. Only a forger brings that about.

## What failed before

At first a node that found no manifest within 2 s went on, since a lost manifest must not stop the rounds. The liar could bring that about alone, by publishing the round before with no vouchers in the record.

We tried to have the node wait until it finds the manifest. That test then passed. But an honest cluster that had lost a manifest with its drafts did not publish its next round, so we undid it.

We then built a second check, for a node that finds no vouched manifest. It made one from its own draft of that round and the results that it had added up itself, and held the new round's links against that.
A node with no draft went on, so nothing waited. That test then passed, as did `TestBanksMendARoundWhoseManifestIsLostAfterAForgedRetirement`. The forged round also stayed unpublished when we spoiled the record's results and restarted the nodes.
But it published when the honest node that vouched had been away during the round before. That node has no draft, and the one that has a draft cannot hand it over without vouchers.
By reading, the liar can also get round the check alone, by deleting the record of the round before. So it would have changed the attack and not ended it, and we left it out.

## The tests

`TestNoRoundPublishesWithForgedLinksToEarlierOnes`, `TestNoRoundPublishesWithAForgedLinkToAManifestThatIsHidden` and `TestARoundFollowsALostManifestOnlyIfItsRecordProvesIt`, in `client`, fail without the fix.
The last also shows that an honest cluster goes on when every copy of the manifest is lost.

## The cost

Two more hashes in each published round's record, and one more check of the vouchers at each close.
A forger that changes the links in the head, or spoils the last round's record and hides its manifest, now stops the rounds until a restore. It used to break the chain.
A record that an earlier build wrote lacks the two hashes, so the round after it needs the manifest itself.

## The attack

An independent check found, by running it, that the liar can hide the manifest, as told above. The bug had been called mended.
By reading, another model's manifest does not pass for the one that is sought, and nor does one with fewer than two vouchers.

Another check attacked the mend by the record, and found no fault. On real processes the next round published after every copy of the last manifest was deleted: with two groups, and in two models that had been idle
while the certificate authorities were replaced and revoked. It also did after a restore onto new nodes, with all the old ones revoked.
With key holders, banks could not submit without that manifest, before this mend as after it, so the record was not put to the test there.
By reading, a record with no shards, which would need no voucher, is refused as malformed, and the vouchers cover every link.
