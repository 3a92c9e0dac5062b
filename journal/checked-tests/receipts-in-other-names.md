# Changed test: receipts in other names

Somebody who did not write this change has checked it.

| test | the change | verdict |
| --- | --- | --- |
| `TestAReceiptInAnotherNameDoesNotSpoilTheMakingOfAManifest` ([bug 15](../bugs/15-result-lost-though-banks-could-mend-it.md)) | The bank shows two receipts in other names, where it showed one. | Stricter. The first lie and every check are unchanged. With the check of the name taken out of `Examine`, it fails. |

The mends of bugs [162](../bugs/162-no-second-other.md) and [163](../bugs/163-an-order-outlived-by-a-round.md) changed no existing test.
