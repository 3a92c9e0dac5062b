# Changed tests: three disks, kept votes and what came after

A second reader, who wrote none of these changes, read those that were made to existing tests after 5a25a4ca, and ran no test.
"Mended" means that the reader found a loosening, and its author put it right.

| test | change | verdict |
| --- | --- | --- |
| `client/slack_test.go`, now `three_disks_test.go` | Copies are really withheld, where a forecast was forged | As strict. A liar still gets 40 s. A lost answer to a commit has no case of its own there; a duplicate has |
| The aggregator's tests of slack; `cases_of_slack.py` | Disks are checked at the receipt, not 10 s later | Stricter on loss. Two tests now accept a piece where they wanted a sum, and one no longer forbids third copies |
| `TestNoBankWaitsWhileSumsAreQuick`, renamed | A bank waits for its copy | **Weaker:** 4 s, not 100 ms. That is the third disk's cost. Its halved workload was mended |
| The minute's cap on a held receipt | It is held until the copy arrives | Stricter on loss. The cap was the bug |
| `client/receipts_test.go`, with a dead node | Banks submit together; one deadline is 1 min, not 10 s | Same checks, **easier timing:** banks that submit in turn would now miss the deadline |
| `publishAndLoseTwoDisks` | Three nodes, not five; two stores go | **Weaker:** both ledgers survive, so no test here mends a round while voters are rebuilt. Five nodes can no longer publish so, and a new test wipes two of them |
| The rules' scenarios, `encoding_test.go`, `disks_test.go`, `fold/large_test.go`, planted bugs | A third report or copy | As strict. `publishing.txt` is stricter |
| `TestRollingUpgradeUnderLoad` | It starts from be12c78c, not 3e4676fe | **Weaker:** protocol 14 is upgraded only between rounds, with all nodes stopped. A baseline that moved by itself was mended |
| `TestTwoOfFiveNodesSayWhomTheyAwaitAndGoOnOnceThoseAreRevoked` | An existing etcd | Same checks, **weaker** reach: the built-in ledger [no longer outlives these faults](../keeping-votes.md) |
| `TestNoVoteIsOfferedToAnotherNodeOfASilentSite`, `TestMoves`, the simulated voters | Four zones; ended processes; "shrink" in two steps | As strict, for the new rule |
| `TestANodeThatRanOnWhileCutOffAnswersNothingFromTheThiefsLedger` | Five nodes and seven | As strict |
| `TestANodeCannotAskForCiphertextThatWasNeverSentWhileTheBankDownloadsItsRound` | The phase is true until the download | **Weaker:** it now wants a lie to have been told, but no longer that a slow download took place. That check has since been put back |
| The impostor; `TestNodeCannotTalkItsWayOutOfItsRevocation` | An accomplice; any number of calls, not two | As strict on what is accepted and signed. The calls are no longer bounded |
| One node puts off a quorum or a rotation | The operator no longer signs that | As strict. The lost checks of the log and of the operator's answer were mended |
| Bug 15 in `client/shown_test.go` | Fewer errors pass; an expected failure must pass | Stricter |
| `TestTheStatusNamesAnotherBaseAndASnapshotThatIsNotRenewed` | Rot causes the last warning | As strict. It had asserted bug 317 |
| Backups in `lab/fault/lost_files_test.go` | A backup with a hole must fail, and name it | As strict. The rest must still be restorable |
| `TestTheFileShowsNothingAndDamageIsNoticed`; the power cut with one dead node | Writes in place; one more restart | Stricter |
| `test_a_checkpoint_that_lacks_a_trained_tensor_sets_nothing_back` | It resumes before round 1 | Stricter. The lost check of the refusal was mended |
| The rest of `test_trainer.py`; `test_training.py`, `test_first_round.py`, `test_flare_site_fails.py` | Bugs 390, 405, 399 and 448 | As strict |

One later change has had no second reader. `TestOfTwoRunningProcessesTheOneAtTheNodesAddressKeepsTheVote` failed once on an overloaded machine: it killed the leader while the dead twin's last request for the vote was still under way. It now writes through every node first.
