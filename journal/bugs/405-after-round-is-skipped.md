# Bug 405: `after_round` is skipped for a round that published during a restart

Status: fixed.

**Found by** an independent tester of the training connectors ("training 20").

**How it showed.** `run` returned the final base with a head that was never fitted to it.

**The cause.** It was called only after an exchange.

**The fix.** It is also called after a catch-up to a later round than the saved head names, in the callback too.

**What it cost.** That call has no receipt and no metrics.

**The test** is `test_after_round_is_called_once_for_a_round_that_the_head_has_not_seen`.
