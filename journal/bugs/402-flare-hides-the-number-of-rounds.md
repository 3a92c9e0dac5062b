# Bug 402: A FLARE Trainer script gets a third of its learning rate

Status: fixed.

**Found by** an independent tester of the training connectors ("training 15").

**How it showed.** The rates of eight rounds added up to 0.0051, and not to 0.0165.

**The cause.** The filter drops the server's `total_rounds`, which it cannot trust, and gave none of its own.

**The fix.** The recipe writes `num_rounds` into the filter's settings, which a site reviews with the job. `total_rounds` is the round at which the job ends, since `current_round` counts the federation's rounds too.

**What it cost.** In a job that continues another, a script that counts from 0 by itself gets through only part of its schedule.

**The test** is `test_the_script_gets_the_last_round_of_its_job_from_the_sites_own_settings`.
