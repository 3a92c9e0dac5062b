# Bug 551: A repeated `recover` ends as `bad_request` just as the ledger comes back

Status: fixed.

`make check-promises` found it, in one run on a busy machine. The command saw a node without a ledger, the earlier run's word then took effect, and the node refused the repeat. The message said to run the command again, but its code said not to.

That answer is now `unavailable`, and the next run finds that the recovery is done. The test is `TestARecoveryThatComesJustAfterTheLedgerIsBackMayBeTriedAgain`. The fix costs nothing, and has not been attacked.
