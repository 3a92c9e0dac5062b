# Bug 450: One dead FLARE site ends the job

Status: fixed.

**Found by** an independent tester of the clients ("clients1 3").

**How it showed.** With four sites and a quorum of three, the job failed when one site's job process was killed, and 11 minutes after a whole site was.

**The cause.** FLARE's server fails any job whose process dies at a site, in `process_job_failure`, which no job can change. It also ends one with fewer live sites than `min_clients`, which the recipe uses both for that and for the sites of a round.

**The fix.** The recipe's workflow lowers the minimum to one site once the job has started, and gives later tasks only to live sites. Lowering it in the job itself would let that start without sites that connect a little later.
In a provisioned FLARE with a whole site killed, the job then completed its four rounds, after 695 s.

**A process that dies.** A site reads how a job's process has ended from a file in the job's folder, if there is one. While the job runs, `LoadBase` keeps FLARE's code for an unknown end there, for which the server fails no job.
The server then misses the job in the site's heartbeats, and goes on after its grace of a minute. In FLARE's provisioned trial, with one of three sites' processes killed, the job completed its three rounds in 143 s.
The file is no documented interface of FLARE, so the test runs FLARE's own code on it.

**A site that is started again** in the middle of its task held up all the others until an independent tester gave up, 307 s later, with a `heart_beat_timeout` of 60 s. It registers with a new token, so FLARE
finds it neither dead nor in the job, and the task has no timeout. The server also missed only a job that it had seen in a heartbeat, so the file was written after 25 s, and a process that died sooner failed the job.

**The fix for both.** The workflow calls every site's job each 10 s, and reports a silent one to FLARE's own watch list. A timeout for tasks was rejected, since no default suits both a long task and a dead site.
The file is now written at the start, and its timer is gone. In a provisioned FLARE on a heavily loaded machine, the job's three rounds had published 128 s after a site was killed and started again.

**What it cost.** A site that is cut off for 80 s is passed over until it answers again, where FLARE alone waits 10 minutes. If no site answers, nobody is reported.

**The tests** are `test_a_job_for_all_sites_goes_on_without_a_dead_one`, `test_flare_keeps_a_job_whose_process_has_died_at_one_site` and `test_flare_misses_a_job_at_a_site_that_was_restarted`.
