# Bug 450: One dead FLARE site ends the job

Status: open.

**Found by** an independent tester of the clients ("clients1 3").

**How it showed.** With four sites and a quorum of three, the job failed when one site's job process was killed, and 11 minutes after a whole site was.

**The cause.** FLARE's server fails any job whose process dies at a site, in `process_job_failure`, which no job can change. It also ends one with fewer live sites than `min_clients`, which the recipe uses both for that and for the sites of a round.

**The fix.** None yet. A lower minimum would cover a silent site, but would also let a job start without sites that connect a little later. It was not tried.

**The test** is `test_a_job_for_all_sites_may_go_on_without_one`, which is expected to fail.
