# Changed tests: bases, deadlines, moved results and backups

A model that wrote none of these changes read those that were made to existing tests after 541488a8. It ran only what a row says.
New cases, new signatures, a named base or `--no-base`, and planted bugs that only follow their code are left out.

| test | change | verdict |
| --- | --- | --- |
| The simulation's `checkDeletion` | A former replica may delete a retired round's result | Looser by just the new rule: three other drives must have it, or have lost it to a fault |
| The liars' `checkRemoved` | Any node could delete a result that two honest disks had | **Weaker, and mended** by the reader. It takes three, or two beside a lying node. The liars' usual seeds pass |
| `judge_burst` in `lab/promises` | The close may come 10 s after the last receipt, up to two deadlines | **Weaker.** That is the price of keeping a round open for banks that had to wait. It does not ask whether the last bank did wait |
| `TestOneOfTwoVotersGoesOnWhenTheOtherHasLostItsDisk` | It replaces two expected failures | As strict for a log with the leader's new write, and it has three cases that must wait. **The old first case still waits**: a disk that is lost just after the promotion. [Bug 177](../bugs/177-the-second-of-two-voters.md) says so |
| `TestNoRoundWaitsForANodeThatWasRevokedBySerialNumber`, `TestAnOperatorSeesANewNodeThatWaitsForNodesThatAreGone` | They must pass, within the usual limit | Stricter. The short limits only ended a wait that was expected |
| `TestFullDisk` there | A node logs that its ledger failed, where it exited | As strict. That only shows that the fault has struck |
| `TestTiedWeightsComeBackEqualUnlessTrainingHasPartedThem` | The untied tensor is further from the others | Rightly different, since values now decide a tie, and not names. It must still not move |
| `TestAQuickRoundDoesNotExpireTheOneThatTheFirstSnapshotNeeds` | Four banks, and the keepers' calls hang | Stricter: the stale finding now lasts for both rounds |
| `TestWithAnExternalLedgerThreeNodesOutliveFour` | Calls to the dead time out | Stricter, with the same limit |
| `TestARepeatWithAChangedFileLeavesTheLocalTensorsThatCount` | It must pass, with three calls | Stricter. It also counts the files |
| `named-base.txtar`, and two tests in `test_files.py` | No base is refused, where it gave a warning | Stricter. Each stale update is still refused with `--no-base` |
| `dry-runs.txtar` and `lost-files.txtar` | They stand in for two testers' scripts, which end at the new refusals | Sound. They want the refusal, and then that the bank is still suspended, or that the round can be fetched |
| `test_a_weight_may_move_only_where_float32_can_keep_the_tolerance` | A refusal, where an expected failure wanted the result | The old one could not pass: no float32 is that close. A weight that does not move, and a small one, must still work |
| `test_a_model_outlives_first_values_that_differ` | The split round is refused, and the next is right | Rightly different, since the split round has no one base. It now checks values, which the old one did not |
| `test_small_moves_of_a_row_add_up` | It got a third round | **Weaker, and mended** by its author. The reader saw the old form pass |
| `test_a_lag_counts_only_rounds_that_have_published` | It goes through the loop, for both kinds of model. With differences, the late bank first gives its base | As strict on the count. A late bank that relies on the nodes' copy of the first base is no longer tried |
| `test_a_job_for_all_sites_goes_on_without_a_dead_one` | It looks at the running workflow, and not at the exported job | As strict. Neither kills a site, and what is left of bug 450 is expected to fail |
| The tests of bugs 323, 328, 331, 412 and 415 | They must pass | Stricter: each also checks its result |
| `second_differences.py` | It has the flags of single rows | As strict. The older vectors are still compared |
| `TestEveryAverageIsRightThroughMixedChanges` | With key holders, the Python bank names no base until a round has published after a restore | The same seeds, limits and averages, and a **weaker** reach: no training loop submits in that round. Holders now refuse that mixture of histories, which is the price of a fix |
| `TestSumsOutliveTheirDeletedReportsAndARestart` | Both nodes restart before either takes a step | As strict |
| `TestAReplicaWhoseReadsHaveHealedWaitsForNoPieceThatIsInItsSum` | The test makes the read that another node made | As strict, and no longer left to the nodes' order |
| `test_a_bank_that_had_not_sent_to_an_abandoned_last_round_ends_too` | The job ends by `until_round`, and a second one follows | Stricter on the next job. A job that ends by its count of steps no longer meets the abandoned round here |
| `TestASlowerDuplicateLeavesTheLocalTensorsThatGotTheReceipt` | The duplicate also signs | Stricter |
