# Bug 527: With a lag and a lost state folder, one base enters two sums

Status: fixed.

It was known from [bug 54](54-fork-around-an-abandoned-round.md) (K20). A bank without its notes got a second receipt for an update from one base.

**Cause.** With whole weights, only the bank's notes said which rounds may have an update of its own. It signed to follow any other within its lag, published or not.

**Fix.** It reads the signed manifests since its base, as it does for differences, and signs to follow only those. Of two updates from one base, the later could then follow the earlier's round only if that lacks the bank.

**Test.** `TestABankWithoutItsStateSendsNoSecondUpdateFromOneBase`. `TestALagDoesNotLetAnUpdateGoBeforeOneThatANodeHasKept` now finds the kept claim useless, so that bank need not sit a round out.

**Cost.** A late `submit` reads one list of banks for each round that it missed, and is `stale` if one has expired.
