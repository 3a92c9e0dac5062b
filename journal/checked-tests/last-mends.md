# Changed tests: the stand-in, and a refused watch

Somebody who did not write these changes has checked them.

| test | the change | verdict |
| --- | --- | --- |
| `TestANodeThatRestartsWithoutItsLedgerTestifiesForAnAddedModel` ([bug 13](../bugs/13-invented-or-deleted-receipt.md)) | It is no longer a known bug, and wants the receipt in the testimony. Its last wait went from 2 s to 1 minute. | Stricter about the answer, but weaker about time. A node that takes over 2 s is passed over, and one that answered after 30 s would have passed the test. Each question now has 2 s again. |
| `TestAWatchTakesNothingFromALedgerThatIsNotAdmitted` ([bug 1](../bugs/01-revoked-node-replaces-the-ledger.md)) | A closed channel counts as the end of the watch. | As strict. The old one depended on reading an error within 250 ms. The check planted two faults: the test fails if the answer is taken, and times out if the watch is resumed. An admitted watch must still get its answer. |

The first test still asks again for up to a minute, so that a pause of the machine does not fail it. The ledger never comes back, so that cannot help a node that needs it.
Nobody else has checked the limit on each question.
