# Bug 463: `max_lag` counts abandoned rounds

Status: open.

An independent tester of the clients found it. An update that was one published round late got `stale` with `--max-lag 1`.

**Cause.** The lag is a difference of round numbers.

**Test.** `test_a_lag_counts_only_rounds_that_have_published` is expected to fail.
