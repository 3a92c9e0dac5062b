# Bug 15: A published result is lost with two disks, although the banks could mend it

Status: partly mended.

## How it showed

A round published from two replicas, both lost their disks, and it could never be fetched.

## The cause

A bank sent nothing for a published round, and deleted its ciphertext at its first fetch or its next receipt.

## The fix

A bank keeps its ciphertext and envelope until two nodes say that the round has retired, has expired or was abandoned. It sends what a replica lacks while a download is held up, after a duplicate,
and after each later receipt or fetch. The status names the bank.

## The tests

`TestBankMendsAPublishedRoundWhoseTwoReplicasLostTheirDisks` and `TestCiphertextIsKeptUntilItsRoundRetires`.

## The cost

A bank's disk usually holds the last update until the next receipt. While one of three nodes is down it holds one for each retained round. A submit asks two nodes about each kept round after its receipt, for at most 2 s in all.

## The attack

An independent check added `TestABankMendsAnEarlierRoundWhenItSubmitsToTheNext`. With key holders, the status names the bank, and the bank mends the round by submitting to a later one. That held. The same after a later fetch was only read.

It found another way to the same loss. One node wrote that a published round had retired, and the third replica then deleted its sum before it had the result. With the other two disks the round was lost.
A node now deletes a retired round's pieces and sums only once its own disk has its shards of the result, and takes a result from its own last sum if no node can send it.
`TestAForgedRetirementTakesNoUpdateOffADisk` failed before that.

A second check got round that further mend, by running it. The node reads which shards are its own from the round's record. So the forger also takes the third replica off that record for a while,
and the replica deletes its sum as before. `TestAForgedRetirementThatRenamesAReplicaTakesNoUpdateOffItsDisk` shows this, and is expected to fail.
A node could instead keep any sum that the manifest names as a result, until it has that result. That has not been tried, and would not help with several groups.

A forged retirement still deletes the receipts, and makes the banks drop their ciphertext. So a round is still lost if a node forges that, and every disk that has the result or the whole sum is then lost.
With several groups only the result counts. That takes a lying node and the loss of an honest disk, before the third replica has copied the result.
