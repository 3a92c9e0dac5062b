# Bug 390: A restarted or late Trainer waits for ever after the last round

Status: partly fixed.

**Found by** an independent tester of the training connectors ("training 8").

**How it showed.** A bank that resumed from an older checkpoint, or was late with `max_lag=1`, sent to a round that nobody else came to, and waited in silence.

**The cause.** The callback counted its own steps, and not the federation's rounds.

**The fix.** It has a last round, by default `max_steps // every` after the one that the job began from. [The decision](../one-restart-path.md#the-last-round) has the options. Any long wait now says every five minutes what it is for.

**What it cost.** A bank that misses rounds ends with fewer than `max_steps` steps.

**The tests** are `test_no_training_counts_twice_no_head_is_reset_and_every_program_ends`, `test_an_update_that_is_late_for_the_last_round_goes_to_no_later_one` and `test_a_long_wait_for_a_round_says_what_it_is_for`.

**The attack** found two faults of the fix. A bank that was killed in a job's last round skipped the next job, and now looks whether other banks go on. A resume with a larger `every` ended at once, and now counts from its checkpoint.

**A bank that joins late** now takes the others to have run its program from round 1. When that job's last round has published, it trains for one more, and waits as long as it has run and a minute. It goes on only if another bank has sent to the next round.
`test_a_bank_that_joins_a_job_late_ends_at_its_last_round` has both cases. After an earlier job of another length, it could end early beside banks that are over twice as slow, and logs how to go on.

**A bank that is late for a second job** took the latest round for that job's start, and sent to one round too many, as an independent tester found. The note now keeps the round at which the bank's last job ended.
If it has sent to no round since, it counts jobs of its own length from there, and confirms the end like a newcomer. `test_a_bank_that_is_late_for_a_second_job_ends_at_its_last_round` failed without that.

**What is left.** A newcomer that arrives after the last round, or a bank whose partners stop early, waits and says so every five minutes. Banks that are only slow look the same, and a bank that left would cost them their quorum.
`test_a_bank_that_arrives_after_the_last_round_sends_to_no_other` is expected to fail.
