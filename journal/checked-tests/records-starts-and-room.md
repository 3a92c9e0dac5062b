# Changed tests: deleted records, failed starts, and room for sums

Somebody who did not write these changes has checked them. Each of the first three tests was seen to fail with its fix taken out.

| test | the change | verdict |
| --- | --- | --- |
| `TestBanksFetchARoundWhoseRecordAForgerHasDeleted` ([bug 15](../bugs/15-result-lost-though-banks-could-mend-it.md)) | It is no longer expected to fail. | Stricter. Its steps are the same. |
| `TestANodeWaitsForADiskThatFailsToReadItsLedgerFolder` ([bug 164](../bugs/164-a-failed-read-of-the-kit.md)) | It is no longer expected to fail. | Stricter. Its steps are the same. |
| `TestAModelThatFillsTheDisksAndHasItsQuorumStopsNoOther` ([bug 184](../bugs/184-room-that-is-kept-stops-a-small-model.md)) | It is no longer expected to fail. Between rounds it waits until the last round's pieces are deleted. | As strict about the bug, with the same sizes and checks. It would no longer notice a bank that is refused until those pieces are gone. The fix does not rely on that wait: without it, the test passed five times of five. |
| `syncFault` in `internal/node/voter` (bug 164) | It can strike listings of a folder. | As strict, by reading. No older test sets that, and their filter is the same. |

The periodic question of [bug 135](../bugs/135-deleted-order-goes-unnoticed.md#asking-now-and-then) changed no existing test. Its new test fails with the question taken out.
