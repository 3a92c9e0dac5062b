# Tests of bugs 213, 214, 217 and 224

Somebody who wrote none of them has checked these. The fixes of bugs 214, 217 and 224 only add tests, and change none.

| test | verdict |
| --- | --- |
| `TestAVoterOutlivesADatabaseThatIsCutShort`, which is expected to fail | It shows [bug 213](../bugs/213-a-database-that-is-cut-short.md). Its mark held in 31 runs of 31, eight of them with the race detector. In twelve more, the node's log was read, and each had SIGBUS. Any other exit of that node would match the mark too. It would fail outright only if a cluster did not start, or if all 15 nodes lived on. It does not look for a ledger that hangs. |
| `TestANewReplicaKeepsThePiecesThatItHasNotSummed` | All three cases fail with the fix taken out. |
| `TestASumStaysInMemoryUntilItsRoundNeedsItNoLonger` | All three cases fail if the sum is not kept. |
