# Bug 674: a bank that was away for long keeps a head that a revert has discarded

Status: fixed.

It was a known limit. By the code, the status stops listing discarded rounds after 256 more, and the loop looked nowhere else.

**The cause.** The status was the only source.

**The fix.** Whenever a base does not follow its own, the loop gives `status --all-discarded`, which reads the signed orders. See [the design](../one-state-for-a-base.md).

**The test.** `test_a_revert_is_obeyed_after_the_status_has_forgotten_it` hides the rounds from the plain status. No test plays 256 rounds.

**The cost.** The orders are read once at a restart.
