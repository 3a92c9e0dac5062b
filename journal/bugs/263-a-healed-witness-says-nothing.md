# Bug 263: A witness that has healed says that it has seen nothing

Status: mended.

## How it showed

By reading, and then with five nodes' services in one process. A receipt's witnesses are a liar, A and B. B's `witnessed` is damaged, and B learns the receipt again from A.
A then goes down. B no longer says that it is in doubt, but answers only from its own empty memory, so a fourth node signs for the round without the receipt.
The same happened with no node down, if A's note was damaged after B's.

## The fix

A node keeps what it has relearnt apart from other handovers, and passes those receipts on as hearsay, with their source. It also holds them against its own signature.
Like other hearsay, they stop counting when their source is revoked.

A healed node that its ledger stops hands over only its own memory. While it is then silent, it counts as out of reach.

## The tests

`TestOfFiveAHealedWitnessStillKeepsOthersFromSigningWithoutItsReceipt`, `TestOfFiveTwoWitnessesThatHealInTurnLoseNoReceipt` and `TestAReceiptThatALiarHasHandedOverHoldsUpOthersOnlyUntilItsRevocation`, in `internal/node/witness`.
