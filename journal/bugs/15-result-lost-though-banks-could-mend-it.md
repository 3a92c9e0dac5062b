# Bug 15: A published result is lost with two disks, although the banks could mend it

Status: partly mended. What is left is [a limit](../limits.md#d-every-honest-copy-is-gone).

## How it showed

A round published from two replicas, both lost their disks, and it could never be fetched.

## The cause

A bank sent nothing for a published round, and deleted its ciphertext at its first fetch or its next receipt.

## The fix

A bank keeps its ciphertext and envelope until two nodes say that the round has retired, has expired or was abandoned. It sends what a replica lacks while a download is held up, after a duplicate,
and after each later receipt or fetch. The status names the bank.

Any node can write that a round has retired, or delete its record. So a node believes neither (`blobs/retirement.go`). It asks the result replicas itself, and deletes a round's pieces and sums only once three
different nodes say that they hold each result of the manifest that two have vouched for. At most one of those lies. Until then it tells banks that the retirement is `in_doubt`, and they keep their ciphertext.
It says the same of an expiry or an abandonment, until it has [the signatures that it would delete on](../../docs/deletions.md).

A forged retirement also deletes the ledger's record of which partial sums are final. So with several groups each replica notes its own on its disk, and a node that finds no copy of a result
asks all nodes for those notes and adds the sums up again (`blobs/finals.go`). With one group the last sum is the result.

If a retired round's sum is lost all the same, its replicas ask the banks of its manifest for their pieces again, and add them up in memory (`blobs/resent.go`).
They keep the total only if it has the hash that two nodes vouched for.

A node that holds every shard of the vouched result deletes the pieces without the others' word, and keeps the sums. The pieces add nothing to that disk, and would fill it.

A forged retirement also deletes the receipts, from which the manifest and the file of the banks' signatures are made. The forger can do that in the very step that publishes the round.
So a node stores a draft of both before it signs for a round (`blobs/drafts.go`). Of two vouchers one is honest, and its draft with the record's results and vouchers is the manifest.
With several groups, each group's replicas store its signatures before they sign a final sum.

If the drafts are lost too, a node that finds no manifest asks the banks to show their receipts, and makes it from those. One node can sign any receipt, so a shown one counts only with the signatures of two.
A bank had always asked a second node to confirm its receipt. It now checks that node's signature, and keeps both. If one bank too many has shown such a receipt, the node tries the list without each in turn.

With key holders the node also needs the very key sums that the vouchers signed. A bank keeps them once it has fetched the round, but none may have.
So each replica of the first shard gives all the sums to the holders before it vouches, and one of those that vouch is honest. A holder keeps one set from each node for 64 rounds (`holder/sums.go`), so any one holder that was given them is enough.
Each holder also keeps the sum that it first sealed, since no two sealings are alike. The node tries those too, in case no holder was given the set.
Either way it keeps only a manifest that has the record's hash and two nodes' vouchers.

A bank that has fetched the round keeps its short manifest, and shows it to a node that has none. Two nodes have signed that, so it needs no ledger to prove it.
If the round's record does not say the same, the node writes the record again from it (`rules/mend.go`). It never replaces a record that proves itself, and it drops any voucher whose signature is false.
The node then serves that copy to the other banks, and asks for their pieces by it (`blobs/shown.go`). The copy is not stored, and no node or bank deletes anything on the strength of it.

A forger can also delete a published round's record, and banks were then told that the round had expired. Honest nodes let a round go only while as many later ones stay as are retained.
So a node now counts those, against the shortest retention that an operator has ever signed (`LacksRecord` in `rules/mend.go`). If there are too few, it answers `unavailable`.
It also looks for the manifest that two nodes have vouched for, on its disk and on the others', and writes the record again from it, as a retired round's. It does that when a reader asks about the round, and the reader's next try succeeds.

## A false expiry

This is 15b in the list of known bugs. With no disk lost, banks were told that a retained round had expired. A liar could just say so. Or it deleted the record, and wrote that the cluster was restored, or invented later rounds.

A reader now takes `expired` [from two nodes](../two-words.md). A node says it only if an operator has signed for a later restore, or two nodes have vouched for as many later rounds as were ever retained (`blobs/expiry.go`).
Otherwise it answers `unavailable`. `TestOneNodeCannotDenyAPublishedRound` and `TestAForgedRestoreDoesNotMakeADeletedRoundExpire` show it. The second was a known bug's test.

Two earlier fixes had been dropped. In both, a restore counted only once an operator had confirmed it. With one, a round that had expired got a record again. With the other, its reader waited until `round resume`.
`TestARoundThatExpiredBeforeARestoreStaysSo` showed both, and passes now, since the later rounds' vouchers prove that expiry. A reader still waits for the resume if the backup has fewer rounds than are retained.

## What is left

**A round is lost if every honest disk with its manifest or draft is lost, and a forger spoils its record before any bank has fetched it.** The liar cannot bring that about alone.
The record then had the only copy of the vouchers, the results' hashes and the salt that an honest party could read. `TestBanksMendALostRoundWhoseVouchersAreDeletedToo` shows it, and is expected to fail.
On five nodes, [a wait for a fourth disk](../what-one-liar-can-still-do.md#the-waits-that-were-not-chosen) would prevent it, and was not tried.

A forger can also take the vouchers out of the record, or delete the record, before an honest node has stored the manifest. Before any fetch, that has no fix. Take a run in which one node is dead, the liar is the second voucher, and it never signs. Take another in which it signs,
and writes the record without its signature. The honest node has the same disk and the same one signature in both, and to serve the round on that would let one node publish, against promise 12.
It is the stopping of the service that `SECURITY.md` admits, and it deletes no file from an honest disk.

**After a fetch, the round is mended unless the forger stops the service outright.** A forger can keep deleting or spoiling the round's record. A deleted record is put back only from a node's manifest, and not from a bank's short copy.
Until a reader has asked for the round, a backup lacks it.

That is the stopping of the service that `SECURITY.md` admits.
The same holds, by reading, for a forged head, and for a record with another number of shards, or with a live liar as its only replica. To serve a round in spite of those, nodes would have to answer readers without the ledger. That was not built.

If the salt is spoilt, the full manifest is gone, since no bank is told the salt. Banks can fetch the round, but it cannot be audited. The short copy is only in the nodes' memory, and only while the round is retained.

If no bank has fetched it, every bank of the round must show its receipt to one node while that runs, and pieces are asked for only afterwards. So one of them can spoil that by keeping its receipt back, as it can with its piece.
That has no fix either, since no honest party has that bank's entry or its update any more.

Two narrower cases are known from reading, and have no test. Each needs the lost disks and a forger, who could just as well spoil the record. So mending them would save no round from that forger.

- The forger can have an honest node sign a receipt that ends up outside the round, as in [bug 13](13-invented-or-deleted-receipt.md), or by opening the round again for a node with an empty disk. Two banks with such receipts still spoil the list.
- A voucher waits only 2 s for the holders to take the key sums. It warns if too few have, and vouches all the same. If none has them, every holder whose sum is in the manifest must give its own again.
  The node then tries 256 choices of those sums, which is all of them with up to eight holders. To wait for longer would let slow holders stop a round that they have already unmasked.

Every bank of the round must send its piece while the replica runs, since a restart loses the total. One that sends another piece spoils it, and is not named. All are then asked again.

Two other ways were weighed, and not built. A wider search for false receipts cannot work: among 300 banks there are 45,000 pairs to leave out, and 4.5 million triples.
And if the key sums were left out of what the vouchers sign, any threshold of them would do. But a lying node could then hand out a published manifest with only a threshold of sums, one of them a lying holder's, and it would pass every check and not decrypt.

## The tests

`TestBankMendsAPublishedRoundWhoseTwoReplicasLostTheirDisks` and `TestCiphertextIsKeptUntilItsRoundRetires`.
For a forged retirement: `TestAForgedRetirementThatRenamesAReplicaTakesNoUpdateOffItsDisk`, `TestNothingIsDeletedUntilThreeNodesSayThatTheyHoldTheResult`, and `TestAResultIsAddedUpAgainFromItsGroupsAfterAForgedRetirement`, which have several groups,
`TestABankKeepsItsCiphertextThroughAForgedRetirement`, and the generated liars.
For pieces that are sent again: `TestBanksMendARoundWhoseRetirementWasForged` and `TestBanksInGroupsMendARetiredRound`.
For the manifest: `TestARoundThatIsRetiredAsItPublishesCanBeFetchedAndAudited`, `TestANodeVouchesOnlyOnceItsDraftsAreOnItsDisk`, `TestBanksMendARoundWhoseManifestIsLostAfterAForgedRetirement` and `TestBanksMendARoundWithKeyHoldersWhoseManifestIsLost`.
The third was the known bug's test. Its banks now call once more each, since receipts must come before pieces.
For the holders: `TestBanksMendARoundWithKeyHoldersThatIsLostBeforeAnyFetch` and `TestTheKeySumsOfAManifestAreFoundAmongThoseThatCameLate`. For the room: `TestAnUnconfirmedRetirementDoesNotFillDisksOfThePlannedSize`.
For false receipts: `TestFalseReceiptsOfTwoBanksDoNotSpoilTheMakingOfAManifest`, `TestASecondNodeMustSignTheReceiptThatItConfirms` and `TestARevokedNodeConfirmsOnlyTheReceiptsOfRoundsThatHadOpened`.
For a lost holder: `TestBanksMendARoundThatIsLostWithOneOfItsKeyHolders`, `TestALyingNodeDoesNotKeepTheTrueKeySumsFromTheHolders`, `TestBanksMendARoundWhoseKeySumsNoHolderWasGiven` and `TestAHolderKeepsOneSetOfSumsFromEachNodeOnlyForARoundThatItUnmasked`.
The first of each line was a known bug's test.

For a bank's copy of the manifest: `TestBanksMendALostRoundWhoseVouchersOnlyABankHas`, which was a known bug's test, and `TestBanksMendASpoiltRoundFromTheManifestThatOneHasFetched`.
For a bank that lies with it: `TestABankCannotMendARecordWithAFalseOrPaddedManifest` and `TestAShownManifestChangesNoSoundRecord`. All run in memory, with one group.
A bank's copy now lets some tests of the receipts fetch the round, so those also require the full manifest, which only the receipts can make.

For a deleted record: `TestBanksFetchARoundWhoseRecordAForgerHasDeleted`, which was a known bug's test, `TestDeletedRecordsArePutBackFromTheNodesManifests`, also with key holders and with groups on seven nodes,
and `TestARoundWithNoRecordAndNoManifestIsNotCalledExpired`. All three run in memory, and fail without the fix. `TestARoundThatExpiredStaysSoWhenMoreAreRetained` shows that it goes no further.

## The cost

A record that is put back has a new placement, so nodes may copy the round's result. Its time of publication is that of the close.

A bank's disk usually holds the last update until the next receipt. While one of three nodes is down it holds one for each retained round. A submit asks two nodes about each kept round after its receipt, for at most 2 s in all.
Each node calls every result replica once for each round, and with several groups writes one more note. If one of those dies just after the retirement, sums and ciphertext stay until it is back or replaced, or the round expires.
So do the pieces, at a node that has only some shards of the result. With more than three nodes, a replica that reports its results to the ledger and never answers that call can thus fill the others' disks.
A node that adds up a lost round again has its shards' sums in memory meanwhile.

Each voucher writes two more files at a close, side by side, and with several groups each replica writes one before its final sum. We have not measured the delay.
A draft goes when the same disk has the finished file, and otherwise when the round expires. A bank keeps its last 16 manifests with their lists of banks, and sends one to each node that says it has lost it.
A holder syncs one more file before it gives out a sum, and keeps about 3 MB of those for each model. The holders have a new call, `sum_again`.

A bank checks one more signature at each submit, and its file of a receipt has two more. A receipt that was kept without them cannot help to make a manifest again.
With key holders, three nodes each send every holder all the sums at a close, which is up to 0.5 MB with ten holders, and wait for a threshold of them to sync that. The wait ends after 2 s, and we have not measured it.
A holder keeps up to 35 MB of those for each model, and a lying node can add 50 MB. The holders have two more calls, `lodge` and `lodged`.

## The attack

An independent check added `TestABankMendsAnEarlierRoundWhenItSubmitsToTheNext`. With key holders, the status names the bank, and the bank mends the round by submitting to a later one. That held. The same after a later fetch was only read.

It found another way to the same loss. One node wrote that a published round had retired, and the third replica then deleted its sum before it had the result. With the other two disks the round was lost.
A node now deletes a retired round's pieces and sums only once its own disk has its shards of the result, and takes a result from its own last sum if no node can send it.
`TestAForgedRetirementTakesNoUpdateOffADisk` failed before that.

A second check got round that further mend, by running it. The node reads which shards are its own from the round's record. So the forger also takes the third replica off that record for a while,
and the replica deleted its sum as before. The asking was added for that.

A third check attacked the asking. By reading, it found no way to count one node three times, or to be believed without the vouched manifest.
By running, it found that the asking could **stop an honest cluster**. If one of three nodes died between a retirement and the question, that round's pieces stayed on the other two disks until it expired.
Disks of the planned size were full in round 7, and in round 4 if the node lived and never answered. It mended that, and built the sending of pieces to a retired round.
The tests of the room, and the one of a forged retirement, failed before.

A fourth check attacked these two mends, and found no fault. It ran the mending of a retired round in memory with key holders, and again with all nodes stopped after two banks of four had sent, and one left down.
The round was fetched both times, and the second run checked the average. By reading, a forged record, a repeated piece or another encryption cannot have a wrong total kept, since it must have the vouched hash.
Nor did it find a way to have pieces deleted from a disk that lacks the vouched result.

A fifth check attacked the drafts, and the making of a manifest from receipts. By reading, a draft is served only with the record's hash and two vouchers, so an unpublished or stale one is not, and no round gets a second manifest.
A draft is written once for each statement, from lists that the node has checked, and goes with its round. It ran no restore and no added model.

By running, it found that a bank with a node's kit could show receipts in any names. One spoiled the making of the manifest, and nothing limited how many a node kept in memory.
A node now takes only the caller's own (`TestAReceiptInAnotherNameDoesNotSpoilTheMakingOfAManifest`).
It had been argued that no fix could cover a round that no bank has fetched, since holders delete their shares. But a sealed sum is no secret, and can outlive them. So the check built the asking of the holders.
Both tests fail without their mends.

A sixth check attacked these two mends, and found no exposure. By running: `sum_again` gives nothing before a threshold of pledges, nor for another set, round, charter or model (`TestAskingAgainGivesOnlyTheSumThatWasGivenOut`).
A holder that cannot write or read its copy still gives out its sum (`TestAHolderThatCannotKeepItsSumStillGivesItOut`).
By reading: it seals nothing anew, so it gives only what the nodes were already entitled to, under the key of that round. That includes a round that was unmasked and then abandoned, and one from before an expulsion.
Those can now be asked for during 64 round numbers, and not only until the next round. A round that is retained for longer than that is not covered by the holders' copies.

It found that a holder wrote its copy before its record of the others' pledges. After a crash between the two it gave out the sum, and could not remind a holder with an old disk of its pledge.
The order is now the other way (`TestASumIsKeptOnlyAfterThePledgesThatReleasedIt`, which fails without that).

A seventh check got round that order, by running it. A second call that overlapped the first got the sum, and had it stored, while the first was still writing the pledges. It now waits for that write
(`TestASecondCallGetsNoSumBeforeThePledgesAreKept`, which failed before). A holder whose disk refuses the write still gives out its sum, and warns.
The check also built the search without one receipt. `TestAFalseReceiptOfABankOutsideTheRoundDoesNotSpoilTheMakingOfAManifest` was a known bug's test, and now passes, with key holders too.

An eighth check read these two mends, ran their tests again, and found no fault. Every call that gets a sum first waits for the write of the pledges. A list with one bank left out is kept only with the record's hash and its vouchers.
While a manifest is lost and one receipt too many is shown, each further showing costs the node one hashing of the list for each bank. That was not measured.

A ninth check attacked the two signatures and the lodging, and found no harm to honest users. On real processes it deleted every node's manifests and rounds before any fetch. The banks mended the round, with the right average:
with no other fault, after a restore, after a node's revocation, and with three of four key holders dead. After new authorities, a renewal and the old ones' revocation, their receipts still made the manifest.
That round's result stayed lost, since it had truly retired and the banks had submitted again. Eight rounds were right while holders were paused and killed at random, and each holder had all eight sets. Slow links to holders were not run.

It found the claim that no fix is possible too wide: it holds only before any fetch. The check added the test of the other case, which runs in memory.
By reading, it found two more narrow cases, each of which needs a forger and the lost disks. A bank does not check whether the second signature's certificate is revoked, and nodes do, so a liar with an old certificate can leave it a receipt that will not count.
And a node that comes to hold the first shard only after it has stored its drafts does not give the sums to the holders.

A tenth check attacked the mend from a bank's copy of the manifest, on real processes. It found [bug 182](182-short-copy-starves-the-full-manifest.md), and no way for a bank alone to change a record.
A bank showed true manifests and damaged ones, also while the round was published and a node was dead, with one group and with two. No node mended a record.
After a restore, a bank showed the manifest of a round that was given up, and the old manifest of a number that was used again. No record changed, and neither was served. An override was only read.

With the vouchers, the salt and the total weight spoilt, and every disk's copy lost, banks mended the round and got the right average: with a node down, with key holders, and with two groups.
Where the result was lost, fetches with `--retry-for 6s` often failed, since a bank offers its pieces only after 6 s. One round stayed lost, since it had truly retired and a bank had deleted its ciphertext.
By reading, a node that has the manifest in its cache does not mend a spoilt record, and then refuses the shards if the results were spoilt. That takes a forger, who can stop the service anyway.

An eleventh check attacked the putting back of a deleted record, on real processes. It found no honest state in which a node takes a record for deleted. It asked about old rounds some 2,200 times while the retention was lowered and raised,
rounds were abandoned, a model was added, and nodes came back with an old disk and an empty one, and through a restore and an override. All but the override also ran with an existing etcd. No expired round came back.
With the last two records deleted, banks fetched the right averages, also with key holders and with two groups. Each cluster went on, and was then backed up and restored. With groups it found [bug 206](206-signatures-of-a-record-that-is-put-back.md).

A forger can bring an expired round's record back. With one later record deleted, too few are left, and a question about an expired round puts that back too. It stays until it expires again, which is late if the retention has been raised.
Banks are then told `unavailable` in place of `expired`, and the status says that the result is lost. Rounds and backups went on. That was left, since the forger could write the same record itself.
