# Changed tests: two signatures, the backup's index and new authorities

Somebody who did not write these changes has checked them.

| test | the change | verdict |
| --- | --- | --- |
| `TestAReceiptForADistantRoundDoesNotLetABankGoBackToTheOldKey` ([bug 15](../bugs/15-result-lost-though-banks-could-mend-it.md)) | Its second node signs as itself. | As strict. The bank must still take the receipt, and no check has changed. |
| `TestAReceiptInAnotherNameDoesNotSpoilTheMakingOfAManifest` | Two nodes sign the lie. | As strict, but it passed with the check of the name taken out, since a node leaves one false receipt out by itself. It now shows two, and fails without that check. [Somebody else has checked that](receipts-in-other-names.md). |
| `TestAFalseReceiptOfABankOutsideTheRoundDoesNotSpoilTheMakingOfAManifest` | Two nodes sign the lie, and it has a new case. | Stricter. |
| `TestFalseReceiptsOfTwoBanksDoNotSpoilTheMakingOfAManifest` | It is no longer a known bug. It has four cases, before any fetch, and checks the average. | Stricter, since no bank can supply the key sums. It fails if one signature is enough. |
| `TestBanksMendARoundThatIsLostWithOneOfItsKeyHolders` | It is no longer a known bug, and checks the average. | Stricter. It fails if no sums are lodged. |
| The planted hole "one node's receipt" | It returns one more value. | The same hole, by reading. |
| `TestBackup` and `restore.txtar` ([bug 151](../bugs/151-a-rotten-index.md)) | Edits get a right checksum, and there are two new cases. Two unchanged lines of the script now fail at the checksum. | As strict. `TestBackup` has both of those edits, and wants the error of the comparison. It fails if the checksum is not checked. |
| `TestNewAuthorities` and `authority.txtar` ([bug 152](../bugs/152-no-backup-of-new-authorities.md)) | They have more steps, and have lost none. | As strict, by reading. The last rounds now follow one more renewal, and the rounds before the retirement are unchanged. |
