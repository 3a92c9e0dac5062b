# Changed tests: the bank's command and the authority, again

An independent check read each change to an existing test that came with the second mends of bugs 22, 70 and 97, and with the tests that kill commands.

| test | the change | verdict |
| --- | --- | --- |
| `TestTheAuthoritysCommandsFinishAfterAKillAtAnyStep` | killed after each rename, not before it, and let the second run refuse | **Weaker**: CI no longer saw a temporary file that waits for its name, and a refusal passed at any step. It now kills before each step again, where the second run must succeed, and also once after the last. So do the tests of `kit encrypt`, `backup` and `restore`. All pass. |
| `TestADealIsOnTheDiskBeforeItSaysSo` | counts only syncs that succeeded, and checks the exit itself | As strict, or stricter. |
| `TestALostPieceIsNoticedThoughTheFirstTwoNodesLackNothing` | a call's new signature | As strict. |
| `TestACallLeavesAConnectionThatIsLostOutOfItsKernelsSight`, `TestABankTakesTheKeyOfARestoredAuthorityWhoseClockWasFast` | no longer marked as known bugs | As strict, and the second has one more assertion. |
| the fixture `unhurried` in `httpapi` | passes a ping that asks after a call to the real node | Right: it answered for a node that had the call, as if it had not. No assertion changed. |
| the banks of `lab/actor` and `lab/simulation` | call `Mend`, as the product now does | No rule or workload changed. |

The check itself changed two more. In `TestANodeThatAsksForPiecesHoldsNoSubmitUpForLong` the liar now says that it is working on the call, so that the mend of bug 70 cannot end it.
The `submit` of the tests in `aggregator` now offers its pieces again after a `duplicate`, and still returns that refusal.
