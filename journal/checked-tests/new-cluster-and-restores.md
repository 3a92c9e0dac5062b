# Changed tests: the new cluster after a stop, restores, and an operator's slips

Checked by a model that wrote none of them, from each commit's difference. "Undone" means that the fix was taken out, and the test then failed.

| test | change | verdict |
| --- | --- | --- |
| `recovery.TestScripts` | the second survey's reports are ready for the new cluster | As strict. Undone (one id for all clusters) |
| `TestAVoteThatWasTakenWithNoQuorumIsNotUsedTwice` | its mark is gone | The same test. Undone |
| `TestANodeWithoutAVoteTakesNoThiefsWordAlone` | a scenario in place of five pinned seeds | Stricter: 300 seeds, and its planted bug is caught |
| `TestDisasters` | founds its ledger with an origin | As strict for today's ledgers. No scenario now founds one without an origin, as only programs before the first release did |
| `TestTwoNodesThatKnowNothingOfEachOtherOverrideOnlyWithAFirstRound` | no longer forbids two overrides | Weaker by itself, and rightly, since neither node can know. `one-confirmation-for-two-ledgers` has the promise. Undone, there |
| The tests of bugs 220 and 225 | replaced by scripts that expect the bank's refusal | They ask for the opposite of the old ones, which were expected failures. Both check the reason and that no file is written. The bugs are closed, and not fixed |
| `TestADiskFromATrialDoesNotBringTheTrialsOrders` | waits for the node's reason, and has `ExpireNow` | As strict: it also counts the trial's orders, and has two more cases. Undone, in the case of a full stop |
| `TestTheLedgerOutlivesTwoRevocationsBackToBack` | both revocations must succeed; the usual limit in place of 40 s | Stricter in what it asks. The bug was a stop for good, so the limit hides nothing. Undone, in the rule's own test |
| `TestANodeThatIsTooLateToPutItsOrdersBackAddsNoneToThem` | its mark is gone, and it needs a refusal | Stricter. Undone |
| `TestARenewalThatStartsBefore...`, twice | a mark is gone; `Renew` takes an edition | The same tests. Both undone |
| `faults-rollback` | the rig lets the third voter catch up | Easier on purpose: the old run could lose two disks of three with the third behind, which the fault model leaves out |
| `TestABackupThatTheRoundsOvertakeBeginsAgain`, `TestDrainDoesNotWaitForAManifestThatTheLeavingNodeLacksToo` | expire at once | As strict: that is what their orders did before. No other test leans on a lower count. Undone, in `retention.txt` |
| `TestEveryAverageIsRightThroughMixedChanges`, and the promises' case of a backup beside a node that is cut off | `--new` | As strict: both delete their backup first |
| `holders-restore.txtar`, the guides, the promises, and the callers of `Confirm` | name the restore | As strict |
| `testdata/releases` | five federations that 51b61273 wrote, in place of three older ones | Stricter: every old check is kept, with a history, the screen and checksums. Data from before that commit is no longer tried |

The attack itself changed two tests, which somebody else should check. `TestWhenAMemberWithoutALeaderLeavesItsCluster` keeps its five cases and has three more. The voters' simulation now ticks a learner's clock and bounds its election timer as Raft does, with no limit changed, and still catches every planted bug.
