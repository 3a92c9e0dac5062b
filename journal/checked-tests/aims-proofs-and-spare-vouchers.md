# Changed tests: aimed scenarios, proofs of a deadline and spare vouchers

A model that wrote none of these changes judged them by reading. It ran only the test of a thousand rounds.

| test | the change | verdict |
| --- | --- | --- |
| `TestNewHolderKeys` | The holder that lost its disk must say that it needs a key. | Rightly corrected: it is ready only for a moment. It must still be ready under its new key. |
| `TestAThousandRoundsGiveTheSameBitsEverywhere` | A new tag. | Rightly different, since a tied pair now shares its momentum. The checks against float64 are unchanged, and pass. The tag was not checked here with fused arithmetic. |
| `TestANodeThatStartedWithoutAnOrderAsksAgainBeforeItSigns` | The forger signs the deadline anew for the orders that it shows. | As strict. A stale proof would be a second reason to refuse, and could hide the first. |
| Five planted bugs | Each gets 8 aimed seeds, and no ordinary ones. | As strict for the oracle, whose verdicts are the same. **Weaker in two ways**: nothing shows that ordinary seeds still reach these bugs, and the replay is in the same process. |
| `publishAroundAHeldOrder` | It ends after three lies. | The same checks, with fewer tries at a rare race. As before, it would pass if no lie were ever told. |
| The simulation's last audit | It asks again if the replica lost its seat during the call. | Rightly corrected. A failure of one that still has its seat is a violation. |
| `findWitnesses` | After a revocation it ends a handicap, however many nodes are sound. | Looser than in 3e4676fe, and the same rule as before that. The wait is [a known limit](../departures.md). It does not check that too few nodes saw the revocation. |
| `TestBackup` | A wrong spare voucher must fail the audit, and the next backup must mend it. | Stricter. |
| `TestReceiptsOfOtherGroupsAreCountedByTheirOwnNodes` | A new argument. | As strict. The other tests of bugs 296 and 298 are new. |
