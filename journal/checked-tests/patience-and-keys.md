# Changed tests: a fetch's patience, and the transport's pools

Somebody who did not write these changes has checked them.

Since the mend of [bug 158](../bugs/158-fetch-gives-up-before-the-resume.md), a fetch that is told without proof that its round is abandoned keeps trying, as promise §B1 says it must.
Two tests now give one such fetch a patience of 5 s. That is a change of timing, so both were also run as they had been, and against a bank that believes the nodes once its patience is over.

| test | the change | verdict |
| --- | --- | --- |
| `TestNodeCannotPassARoundOffAsAbandoned` | One fetch has a patience of 5 s, not 3 minutes. | As strict, and the old test was wrong. Its bank's patience was the whole test's limit, so only a fetch that broke §B1 left time for the later steps. Run as it was, it spends its limit in that fetch and fails at the next step. The new one keeps that limit and every check, and fails against the bank that believes. |
| `restore.txtar` | One fetch has `--retry-for 5s`, not a minute. | As strict. The old script still passes, a minute more slowly, so the change hides no failure. The new one fails against the bank that believes. |
| `TestOnlyACallThatIsLostIsGivenUp` and the simulation's `wiring.txtar` ([bug 159](../bugs/159-old-certificate-on-busy-connections.md)) | They reach the pool by its new name. | The same, by reading. |

A fetch with the default patience is held to the same answer by `TestAFetchKeepsTryingUntilAnOperatorHasSignedForItsRound`.
