# Bug 15: A published result is lost with two disks, although the banks could mend it

Status: partly mended.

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

## What is left

Nothing is deleted from an honest disk or a bank any more. But the receipts are gone from the ledger, and without them no node takes a piece again. So a round cannot be fetched if a node forges its retirement,
and then every disk is lost that has the result, and also every disk that has the final sum of some group. With three nodes that takes a liar, a second node that loses its disk, and a third that was behind.
The banks keep their ciphertext until the round expires. A fix would have nodes take pieces on the strength of the manifest, and has not been built.
`TestBanksMendARoundWhoseRetirementWasForged` shows this, and is expected to fail.

## The tests

`TestBankMendsAPublishedRoundWhoseTwoReplicasLostTheirDisks` and `TestCiphertextIsKeptUntilItsRoundRetires`.
For a forged retirement: `TestAForgedRetirementThatRenamesAReplicaTakesNoUpdateOffItsDisk`, `TestNothingIsDeletedUntilThreeNodesSayThatTheyHoldTheResult`, and `TestAResultIsAddedUpAgainFromItsGroupsAfterAForgedRetirement`, which have several groups,
`TestABankKeepsItsCiphertextThroughAForgedRetirement`, and the generated liars.

## The cost

A bank's disk usually holds the last update until the next receipt. While one of three nodes is down it holds one for each retained round. A submit asks two nodes about each kept round after its receipt, for at most 2 s in all.
Each node calls every result replica once for each round, and with several groups writes one more note. If one of those dies just after the retirement, pieces and ciphertext stay until it is back or replaced, or the round expires.

## The attack

An independent check added `TestABankMendsAnEarlierRoundWhenItSubmitsToTheNext`. With key holders, the status names the bank, and the bank mends the round by submitting to a later one. That held. The same after a later fetch was only read.

It found another way to the same loss. One node wrote that a published round had retired, and the third replica then deleted its sum before it had the result. With the other two disks the round was lost.
A node now deletes a retired round's pieces and sums only once its own disk has its shards of the result, and takes a result from its own last sum if no node can send it.
`TestAForgedRetirementTakesNoUpdateOffADisk` failed before that.

A second check got round that further mend, by running it. The node reads which shards are its own from the round's record. So the forger also takes the third replica off that record for a while,
and the replica deleted its sum as before. The asking was added for that, and has not been attacked yet.
