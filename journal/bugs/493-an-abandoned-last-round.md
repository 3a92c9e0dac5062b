# Bug 493: An abandoned last round leaves a Trainer waiting for ever

Status: fixed.

**Found by** a second independent tester of the clients (`last_round_abandoned_hangs_a_trainer`).

**How it showed.** The two banks that had sent to it ended. The third sent to the next round, which nobody else came to.

**The cause.** The callback ended only once its last round had published.

**The fix.** Before it sends to a round beyond its job, a bank asks whether an operator has signed the last one away. If so, it ends, and says that its last steps are only in its model. A restore does not count, since it skips numbers whatever the banks have sent.

**The test** is `test_a_bank_that_had_not_sent_to_an_abandoned_last_round_ends_too`.

**What it cost.** If the last round is abandoned before any bank has sent to it, its steps are now in no average.

**The attack** found that a job of one round never sent if the round before it began had been abandoned, and that `until_round` was ignored. Both are mended, in the same test.
A round that was abandoned before a program began does not count, so a bank that restarts just then still waits, as in [bug 390](390-a-trainer-never-ends.md).
