# Tests changed for the third copy

[The design](../third-copy.md) has the reasons.

| test | change | why |
| --- | --- | --- |
| `ingest`: the fixture | Its nodes count as busy | Its tests are about two copies. Two new ones are about three |
| `aggregator`: `TestRoundWithAQuorumPublishesAfterItsPiecesHaveFilledTheDisks`, `TestCopiesThatDoNotArriveShowInTheHealthAndHoldAReceiptUntilTheyDo` | Their nodes count as busy | The first sizes its disks for two copies of each piece, and the second slows only fetches |
| `aggregator`: `TestASumWhoseOnlyTwoSignersAreRevokedIsMadeAgain`, `TestASumWithOneSignerLeftAndNoPiecesWaitsForItsBanks` | Three banks commit together | They need one sum of all three, and the first pending entry now has its checkpoint at once |
| `fold`: `TestStandbyTakesOverOnlyWhenItMust`, `TestStandbyStandsDownOnceBothOthersAgreeAgain` | A dead replica is marked quiet, and the second test keeps the piece from the standby | The standby has no probes of its own, and always adds up pieces that it was given |
| `fold`: `TestAfterTheCloseAStandbyTakesOverSoonerAndAsksLittle` | It became `TestAStandbyTakesOverAtOnceFromAQuietNodeAndAsksLittle` | The same |
| `rules`: `pending.txt`, and `save` in `ledger` | A node's word is for all the entries that were asked about. The case of a sum uses a real checkpoint | `Cover` is gone |
| `client`: `slowFiles`, `TestTwoDisksThatAreLostAsFetchReturnsTakeNothing` | Pushes to the standby are slow too, and the last bank tries for 2 s and not 1 s | The third copy would otherwise be made at once. A late push takes 1 s, after which the bank commits |
| `client`: `TestOneNodeThatCollectsNothingDoesNotKeepABankWaiting` | The commit's answer loses its statements | The bank would otherwise ask nobody |
| `httpapi`: `TestRunIsCheckedPieceByPieceAndAckedAsAWhole`; `lab/fault`: `TestLostDiskMakesNoBankSendAgainWhatAnotherReplicaHolds` | The claim keeps two of three acks | The third would stand in for the one that the test spoils |
| `client`: the tests of `pending_test.go` | No node but the first two replicas gets the update | A spare would otherwise take the standby's place, and save the entry |
| `aggregator`: `TestRoundWithAQuorumPublishesAfterItsPiecesHaveFilledTheDisks` again | Its disks hold 30 updates, and not 24 | Its round is now one shard, so two disks take every piece |
| `aggregator`: `TestThePlannedDiskIsEnoughWithAReplicaDeadAndAFifthLessIsNot` | Its disks have no links, unless the round is large | With links, a fifth less than the plan is enough. The plan still allows for a result that is copied |
| `httpapi`: `opaqueFields` | It allows the hashes in `asked` | Each is of a digest with 96 secret bits |
| `lab/simulation`: `checkMarks` | An entry that needs no mark is checked at its commit, and again only if a later entry's mark passes it | That is when the rule judges its acks. A third of the seeds leave every third copy to a sum |
| `lab/simulation`: `TestFingerprintStopsMiscounts` | It pushes every third piece | The oracle knows only true sums, so it would stop at a mark that rests on a miscounted one |
| `lab/simulation`: `planted.txtar` | "nothing is gathered" became "nothing is pushed", "two acks save an entry" is new, and three patches follow their lines | The same bugs |

## The verdict

A model that wrote none of these changes has read them. **One test that did not change had lost its subject, and two are weaker in part.** The rest are as strict as before.

- **`TestAStrikeVoidsTheSumsWithItsEntryAndNoSavedPiece` struck nothing out any more.** It held back only fetches, so the pushed piece saved the entry. It still passed, because that bank's value was exactly the average of the others.
  Its nodes now count as busy, it waits for the strike, and it has another bank. It fails if a node deletes its earlier sums for one with a pending entry.
- **`TestFingerprintStopsMiscounts` no longer meets a miscounted sum that is the third copy.** A mark does not check the sum's fingerprint, so two replicas with the same bug would give a receipt for it. The pieces stay in that case, since their deletion does check it.
- **`checkMarks` does not look again at an entry with three acks when it becomes saved.** The bank's own question to the disks has to cover that moment, and the oracle now checks those answers too.
- The disks of 30 updates still fill, since the test fails if all 40 banks get a receipt.
- `TestAStandbyTakesOverAtOnceFromAQuietNodeAndAsksLittle` lost the check of an order that went with the probes. It gained the check that the standby waits its whole time.
- `pending.txt` keeps every refusal that it had, and adds a restart and a different sum.
