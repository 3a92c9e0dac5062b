# Changed tests: stamps, hidden manifests and empty disks

These tests changed with the mends of bugs [1](../bugs/01-revoked-node-replaces-the-ledger.md), [130](../bugs/130-forged-links.md) and [135](../bugs/135-deleted-order-goes-unnoticed.md).
Somebody who did not write the changes has read them, and has run the tests with the mends taken out.

| test | change | verdict |
| --- | --- | --- |
| `TestARunningVoterTakesNoEntriesFromALogThatLacksItsSeal` | No longer a known bug. | As strict. Without the stamps it fails, with a forged write applied. |
| `TestNoRoundPublishesWithAForgedLinkToAManifestThatIsHidden` | No longer a known bug. | As strict. It fails if a node goes on without a manifest. |
| `TestANodeThatStartsBetweenTwoDeletionsHasTheOrder` | Taken out. It was a known bug. | It was wrong: it wanted a bare reader of the ledger to have an order that the ledger lacked, so no mend in a node could pass it. `TestANodeWithAnEmptyDiskWaitsUntilTwoOthersAnswer` is as strict about what banks are told, and fails without the wait. The part that is open has a known-bug test with an old disk. What is open with an empty disk among more than three nodes has no test of its own. |
| `TestANodeThatCannotReachTheLedgerKeepsNoneFromStarting` | Its ledger now awaits a resume, and it checks that the node waits again if that was forged. | It asks for less in one way, on purpose: with no restore the node must now wait, as `TestANodeWaitsForAnOrderThatIsShownByOneWithoutItsLedger` demands. An honest ledger loses an order only by a restore or an override with a first round, and both await a resume. It fails if a restore excuses nothing. |
| Two tests in `inquiry_test.go` | `survey` has one more argument. | The same in all else. |
