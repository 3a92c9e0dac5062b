# Changed tests: the origin of a ledger, and two voters as witnesses

Somebody who did not write the second fix of [bug 198](../bugs/198-another-federations-ledger.md#the-second-fix) or the fix of [bug 222](../bugs/222-a-node-without-a-vote-believes-a-thief.md) has read their changes to tests.

| test | the change | verdict |
| --- | --- | --- |
| `TestOneDiskFromAnotherFoundingDoesNotReplaceTheLedger` | It is no longer expected to fail. | Stricter. Its steps and its assertion are unchanged. |
| `TestWhomANodeThatStartsBelieves` | It has six more cases. | Stricter. |
| the helper `greeters.start` | It sets the origin of each first log back to zero. | As strict. The tests get the very logs that they had before. |
| the voters' `TestDisasters` | It founds its first ledger with no origin. | As strict, since it had none before. But it plays no disaster on a first ledger as today's program founds it. |
| the voters' other simulations | Each founder has an origin, which takes nothing from the seed. | As strict. No limit or check has changed. A simulated disk keeps its origin, whereas a real one from before the first start draws a new one, so they could not show [bug 227](../bugs/227-one-ledger-with-two-origins.md). |
