# Bug 578: `base --after` fails if the next round was abandoned

Status: fixed.

**Found by** an independent tester who attacked the fixes at the banks.

**How it showed.** After a new key, the manual's command got `round_closed`.

**The cause.** It took the next number for the round that the bank would submit to.

**The fix.** If no later round has published, it takes the open one. So does `give_base`.

**The test** is `test_a_base_is_given_for_the_round_after_one_that_was_abandoned`.

**What it cost.** One call for the status.
