# Bug 450: One dead FLARE site ends the job

Status: partly fixed.

**Found by** an independent tester of the clients ("clients1 3").

**How it showed.** With four sites and a quorum of three, the job failed when one site's job process was killed, and 11 minutes after a whole site was.

**The cause.** FLARE's server fails any job whose process dies at a site, in `process_job_failure`, which no job can change. It also ends one with fewer live sites than `min_clients`, which the recipe uses both for that and for the sites of a round.

**The fix.** The recipe's workflow lowers the minimum to one site once the job has started, and gives later tasks only to live sites. Lowering it in the job itself would let that start without sites that connect a little later.
In a provisioned FLARE with a whole site killed, the job then completed its four rounds, after 695 s.

**What is left** lies in FLARE's own server, where no job's code runs. It fails a job whose process dies at a live site, and it takes its `heart_beat_timeout`, 10 minutes by default, to find a whole site dead.

**The tests** are `test_a_job_for_all_sites_goes_on_without_a_dead_one`, and `test_flare_keeps_a_job_whose_process_has_died_at_one_site`, which is expected to fail.
