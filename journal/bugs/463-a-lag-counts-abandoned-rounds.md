# Bug 463: `max_lag` counts abandoned rounds

Status: fixed.

An independent tester of the clients found it. An update that was one published round late got `stale` with `--max-lag 1`.

**Cause.** The lag was a difference of round numbers, in the client and in the training loops.

**Fix.** If the numbers are further apart than the lag, the client counts the rounds along the signed manifests. The loops leave that to it, or fetch those rounds if none is open.

**Test.** `test_a_lag_counts_only_rounds_that_have_published`.

**Cost.** Such a `submit` reads one manifest for each round of its lag. A loop that is too late learns so from a refusal.

**The attack.** The numbers that a restore skips still count towards the limit of 256 on any lag, which rests on how many notes a bank keeps. That became [bug 525](525-no-lag-across-a-restore.md).
