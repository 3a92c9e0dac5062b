# Bug 15: A published result is lost with two disks, although the banks could mend it

Status: mended.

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

Not attacked yet.
