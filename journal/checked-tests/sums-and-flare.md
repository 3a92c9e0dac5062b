# Changed tests: whole sums, and FLARE's sites

The reasons are in [safe-sums](../safe-sums.md) and [bug 450](../bugs/450-a-dead-flare-site-ends-the-job.md).

| test | the change | why |
| --- | --- | --- |
| `test_a_program_that_starts_again_reads_the_earlier_answers` | Other rows must raise `Duplicate`, and the same rows get the answer | It asserted the bug: 1000 got the answer for 0 |
| `test_a_late_bank_gets_the_answer_and_sends_its_own_nowhere_else`, `test_a_large_bank_that_starts_late_reads_the_moments_that_it_missed`, `test_statistics_go_on_once_the_roster_is_the_banks_of_the_first_sum`, and the three tests of a bank from outside the first sum | They pass `allow_missing=True` | They need a first sum that lacks a bank |
| `test_a_site_that_missed_the_first_sum_does_not_wait_for_later_ones`, `test_a_site_does_not_wait_for_metrics_whose_round_waits_for_weight`, `test_a_server_gets_no_two_averages_that_differ_by_one_bank`, `addSummedModel` in `cmd/sealedsum`, and the cluster of `lab/promises` | They name the quorum that they used to inherit | The default is now the whole roster |
| `a_far_round_that_never_opens_does_not_stop_a_banks_statistics` in `lab/promises` | All banks ask | The same |
| `test_training_goes_on_without_scores` | It no longer raises the quorum to the roster | The same |
| `test_a_loop_does_not_get_the_scores_of_another_model` | It looks for another message | The second answer is now refused before the fetch |
| FLARE's tests that reported no weight, in `test_flare_site_fails.py`, `test_flare_server_is_not_trusted.py` and `test_flare_resets_the_head.py` | They report 1, and some add 1 to the model | A missing weight is refused |
| `test_flare_keeps_a_job_whose_process_has_died_at_one_site` | It has no timer to replace | The file is written at once |
| `test_flare_keeps_a_job_whose_process_dies_at_its_start`, an expected failure | Removed | The test above is now that test |
| `test_flare_misses_a_job_at_a_site_that_was_restarted`, an expected failure | It runs the workflow with FLARE's real watch list | It tested only FLARE's server process, which no job can change |
| The grids of `sites.py` and `test_flower_server_is_not_trusted.py` | They can also push and pull messages | Flower 1.47 carries messages in that way |

## Verdict

Another model read these against the diff from c092c165. It did not run them, or undo the fixes.

- **Stricter:** the program that starts again, and the job whose process dies, which now dies at once.
- **As strict:** those that pass `allow_missing=True`, name a quorum, report a weight or look for another message. No assertion is lost.
- **Another test:** that of a restarted site has FLARE's real watch list, but a mock for its engine and a stub for `FedAvg.run`. So it does not show that a real job goes on. The tester's script for bug 450 [passed](../attack-on-the-stated-model.md).
- No unlisted change was found in the tests of sums, Flower or FLARE.
