# Bug 491: A job's second task is thrown away

Status: fixed.

**Found by** a second independent tester of the clients (`flower_next_job_loses_a_round`).

**How it showed.** A job began while a round that three of four banks had sent to was open. Those three then trained twice for one round, and the server was shown their receipts twice.

**The cause.** The fourth bank's first task went to the open round, and theirs to the next. The server then named the earlier round for all.

**The fix.** If receipts are of different rounds, the server gives the sites that are behind one more task, whose metrics go to no sum. Having each site wait for its own round was turned down: they would stay apart for good, and their metrics with them.

**The test** is `test_a_job_that_begins_in_an_open_round_loses_no_task`, with `test_flare_gives_one_more_task_to_a_site_that_is_a_round_behind`.

**What it cost.** Such a job takes part in one more round of the federation than it has rounds of its own.

**The attack.** With `max_lag` and a slow bank, the others got an extra task in every round, and in Flower it ignored the run's timeout. It now comes only after a job's first round, with that timeout. The test is `test_only_a_jobs_first_round_has_an_extra_task_and_that_has_the_runs_timeout`.

**Later in a job.** Late updates or a short deadline can also put a site a round ahead. It then trained for a round that had its update already, and the server was shown that receipt again.
The server now gives such a site no task for that round, so the sites are level again. A task whose training is in no round has no receipt.
The tests are `test_a_site_whose_late_update_is_in_the_next_round_does_not_train_for_it_again`, `test_flare_gives_no_task_to_a_site_that_is_a_round_ahead` and `test_a_task_whose_training_is_in_no_round_has_no_receipt`.

A site whose metrics go to a sum still gets the task, since a step that it missed would have no averages. It is then left out as a late bank is, and both logs say so. The round has its earlier update.
