# Tests that changed with the operators' orders

| test | change | reason |
| --- | --- | --- |
| `a-serial-number-in-doubt.txtar` | Replaced by `an-expulsion-keeps-receipts.txtar` | No revocation now gives up receipts unasked. The new script also has a serial number, and wants the refusal |
| `dry-runs.txtar`, `TestAnExpulsionAbandonsARoundThatWaitsForWeight` | They want a refusal first, and then give `--abandon-open-rounds` | The same |
| `models.txtar` | It gives `--abandon-open-rounds` | One of its rounds has a receipt, and the script wants that abandoned |
| `membership.txtar` | The log has one more order, and the abandoning comes before the key | The order `await_key` |
| Tests in `client`, `lab/fault`, `aggregator` and `status` that read `Disks.SafeToRemoveOne` | They read `Disks.Complete` | It is the same value under its new name |
| Every test that ran `sealedsumd restore`, in Go, Python, the scripts, the campaign and `lab/promises` | They use `dev restore` or its package, with the same backup and first round | The command is gone |
| `restore.txtar` | Its six interrupted restores, and its two at once, are gone | They were of that command. The next row has the kills, and a node's lock on its folder keeps a second out |
| `TestBackupAndRestoreFinishAfterAKillAtAnyStep` | It kills the node's own restore before each step, and compares the whole folder, but for the process's lock and what it sets aside. It no longer runs two at once | The same |
| `a-restore-in-three-commands.txtar`, and one test in `lost_files_test.go` | Each loses a restore by hand of one node | The same. The second still restores the whole cluster from that backup |
| `empty_disk_after_restore_test.go` | The liar's note is deleted after its first start | The restore now writes that note at the start |
| Every test that overrides with a first round, and `TestARevokedOperatorsRecoveryDoesNotReplaceTheLedger` | They get the authority's permit, liars too | Without it the node refuses, and the defence under test is never reached |
| `TestANodeThatMissedARevocationDoesNotObeyThatOperator` | It gives `--missed-nothing`, and is still expected to fail | With a first round the node no longer obeys, which a new test shows |
| `TestLostMachineInAPowerCut` | It follows the runbook's three new commands | The permit |
| `TestARevocationIsPutOffOnlyWhileAVoteIsAboutToMove` | With four voters, of which one was just revoked, it wants the next revocation put off. Its case with no spare now has three nodes | All of four nodes now vote, and two revocations at once stopped their ledger |
| `lock_test.go` | Its override has no first round | It tests the lock, and has no permit |
| `TestARoundThatWasFetchedIsNotCalledAbandonedAfterItsLoss` | No longer expected to fail. It wants the order refused, both lost rounds fetched, and a third played | Bug 437 |
| `TestARoundThatWasFetchedIsNotCalledAbandonedAfterTheNext` | It waits for round 2 to open before it submits | Its submission raced that opening, and failed 1 run of 40 before these changes |

## The verdict

Another model, which wrote none of this, read the diffs. All are as strict as before, or stricter, but for one that has since been mended.

`TestBackupAndRestoreFinishAfterAKillAtAnyStep` had come to compare only the store and the genesis, so it would have missed a kill that spoilt the ledger's first files. It compares the whole folder again.
The permits that the tests of `internal/node/daemon` now get change no assertion.

Two changes were not listed, and neither weakens a check. A case in `lab/liar/expelled_key_routes_test.go` first wants `publish` to wait, and then gives the flag. And `lab/fault/override_test.go` has two more refusals.
