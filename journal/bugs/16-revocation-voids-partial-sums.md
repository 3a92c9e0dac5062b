# Bug 16: Revocation or expiry voids updates that are on three disks

Status: mended. What is left is [a limit](../limits.md#d-every-honest-copy-is-gone).

## How it showed

Two disks were lost and their nodes revoked, or all nodes restarted after their certificates had expired. The round could not publish, though a sound sum was on a disk.

## The cause

Old reports were judged by today's certificates.

## The fix

A sum is agreed if two nodes in good standing have signed it, or if three have signed it in time: with a certificate that was valid at the round's opening, and before any revocation.
A node signs every sum that its disk has, so a sum on three disks has three signers, or gets the third when that node next runs.
For that, a node takes up from its own disk a sum that two nodes signed in time, and signs it again. It never takes up a sum on one node's word, not even its own: a first attempt did, and the simulation objected.

Why not let any two signatures stand? A node that forges the ledger can backdate a round's opening, and can delete a revocation and write it again later. With one stolen key that is expired or
revoked, it could then pass off a false sum. A sum with only two signers is on at most two disks, and the others make it again from an earlier sum and the pieces.

## The tests

`TestUpdatesOnThreeDisksSurviveTheRevocationOfTwoLostNodes`, `TestUpdatesOnThreeDisksSurviveTheExpiryOfTheCertificatesThatSignedThem`, `TestUpdatesOnThreeDisksSurviveTwoLostDisksAndAnExpiryAtOnce`,
`TestTwoSignersTakeUpTheirOwnSumAfterAnExpiry`, `TestRevokingTwoDeadNodesLosesNoUpdateThatWasOnThreeDisks` and `TestOnlyASumThatThreeNodesSignedInTimeOutlivesTheirRevocation`.

## The cost

A false sum that two stolen nodes got a third to copy is no longer voided by revoking them, so that round must be abandoned. A node that forges the ledger and has the lapsed keys of two other nodes can
make a false sum count: in any round if they have expired, and in the round of the revocation if they were revoked. Both need three nodes' keys or two live ones, which is beyond promise 12.

## The attack

An independent check agrees, by reading, that two lapsed signatures must not count for other nodes. But the last sentence of that argument was false: the others cannot always make such a sum again from the pieces.
A replica that had copied its sum has no pieces. It deleted the sum with three signers as soon as a later one had two. If the other two disks were then lost and the second signer revoked,
no new replica could use what was left, and the round could not publish, against promise 11.

A node now keeps its newest sum with three signers until it has a later one with three. It has the pieces that came after that, unless its disk was full.
`TestASumOnThreeDisksIsKeptUntilALaterOneHasThreeSigners` failed before. It costs one more sum for each shard while a replica is behind. A second check read this further mend, and found no fault. The room that is kept for [bug 57](57-pieces-fill-the-disks.md) counts two sums of a shard, and there can now be three for a moment. That was not tried on a full disk.

A third check asked whether a sum with only two signers, both revoked later, takes confirmed updates with it. `TestASumWhoseOnlyTwoSignersAreRevokedIsMadeAgain` passes on unchanged code. A third disk that has a copy of the sum signs it,
and one that has the pieces adds them up again. If it has neither, no node in good standing has the bytes, so counting the signatures would save nothing, and the banks send their pieces again.

By reading, one case is left in which counting them would help. The one disk that survives is itself one of the two signers, and lacks a piece because it was full or has rotted. The other signer is revoked, and the third replica was lost before it copied the sum.
The round then waits for that bank to send its piece again. That takes two lost disks in a cluster that was not healthy, which promise 11 does not cover, and the other nodes cannot tell it from a liar with a stolen key.
A fourth check agrees, by reading. Promise 1 covers one lost disk, and promise 11 an update that a healthy cluster has had 10 s to copy. This case has two disks gone and a third at fault. [The limits](../../docs/guarantees.md#disks) name it.

A fifth check ran that case, with rotten pieces. `TestASumWithOneSignerLeftAndNoPiecesWaitsForItsBanks` passes on unchanged code: the round waits, and publishes with all its banks once they have sent their pieces again.
It did not try three sums on a full disk.

A sixth check only read that case. The room for two sums is kept on top of those that the disk has, so a third fails to fit only if the disk had none when pieces filled it. No update is lost then, and the oldest sum goes once a third replica has signed the next.
