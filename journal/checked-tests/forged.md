# Tests that changed with the mends of a forged ledger

An independent check read each change to an existing test that came with bugs 11 to 14, 52, 59, 62, 68, 75 to 77 and 89. It put none back.

| Test | The change | Verdict |
| --- | --- | --- |
| `TestARecordThatCannotBeReadIsNotPassedOver` | It wanted the process to end. It now wants no step. | Right: the exit was bug 59. It is stricter, since it also checks a newcomer, and the way back. |
| `TestRunEndsOnALedgerThatItCannotTrust` | Its second half became `TestADamagedHeadStopsTheStepsAndNotTheNode`. | Right, for the same reason. The half about a ledger that goes back is unchanged. |
| `TestAHeadWhoseLatestRoundHasNotOpenedIsRefused` | It reads the view's reason in place of an error. | As strict, and it also checks that the head is not taken. |
| `FuzzRecords` | Rewritten, with real records as seeds. | It now runs the rules too. It no longer starts a watch, which other tests do. With `-fuzzminimizetime 0` its count does not stall. |
| `TestALostFileIsAskedForAgainSoonAndSoundOnesAreLeftAlone` | It deletes the retired pieces before it counts reads. | Right: the deletion must now read the manifest once. The count is still zero. |
| `TestTheServiceFollowsARoundFromItsFirstPieceUntilItRetires` | Its retired record has results. | Right: one without is malformed. |
| `TestBanksMayBelieveThatARoundDidNotPublishOnlyIfARestoreLostIt` | A call's arguments. | The same test. |
| `TestAReceiptForADistantRoundDoesNotLetABankGoBackToTheOldKey` | The false receipt is confirmed too. | Stricter: it allows the liar more. |
| `alerts_test.yml` | `SealedSumRoundDelayed` still fires once the quorum is in. | Right: the old silence was bug 62. |
| Cluster files in several tests | `allow_waiting_for_weight = true`. | Right: they keep the rosters that they had. The refusal has its own test. |
| `held_rounds_test.go` | It waits the usual patience, and not 25 s. | A longer limit, on a test that came with the bug's report. No promise names 25 s. |
| `TestRoundDoesNotPublishWithoutAReceiptThatOneNodeDeleted`, `TestNodesGiveNoReceiptInARoundThatTheySawClose`, `TestNodeCannotTakeARoundOutOfTheChainToFitABeliefInAnotherGroup` | They wait until every node has seen the receipt or the publication. | Narrower than in the reports. What they leave out is the open part of bugs 13 and 14, which has tests that are expected to fail. |
| The generated liars | No excuse for a panic, two more oracles, more lies and groups. | Stricter, though a seed now plays another run. They still excuse forks, and have no oracle for a round without a confirmed receipt. So they cannot find what is left of bugs 12 to 14. |
| `runtime.txtar` | No cleanups in the cache of signing keys. | It loosens no check. Nothing shows that it was why a seed once failed to replay, and this check found no other cause. |

`TestARevokedNodeCannotSecondALiarsKey` was thought to fail under load. It failed four times of four while `PrepareFor` read the orders before it settled the key,
and passed six times of six with that order mended. The test is unchanged.
