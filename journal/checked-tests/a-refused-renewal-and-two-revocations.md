# Changed tests: a refused renewal, and two revocations back to back

Somebody who wrote neither change has checked these, for [bug 218](../bugs/218-a-renewal-for-an-expelled-bank.md) and [bug 229](../bugs/229-two-revocations-back-to-back.md).

## The renewal

The old end of `TestAnExpelledBankGetsNoNewKey` was wrong. It required `publish` to take a renewal that seals a key to a bank which was revoked before that key was made.
The first two parts of that test are unchanged. The three tests together have every assertion of the old one, and are as strict. Each passed six runs of six.

| test | a planted fault that makes it fail |
| --- | --- |
| `TestAnExpelledBankGetsNoNewKey` | `publish` does not refuse such a renewal. |
| `TestARenewalLeavesOutAnExpelledBank` | `publish` keeps a revoked bank's letter. |
| `TestARenewalNeverMovesTheRoundsToAKeyThatWasNotPublished` | A renewal names the newest key as a new one. |

None can pass on empty output, and the third cannot pass on a refusal. As before, they go by what `publish` prints, and do not read the ledger's key or letters.
The refusal of the bank's mail follows from the revocation alone, as it did before.

## The two revocations

`TestTheLedgerOutlivesTwoRevocationsBackToBack` fails because of the bug. All runs were on a heavily loaded machine.

| run | result |
| --- | --- |
| A control with 20 s between the revocations, and 20 s more of patience, with the race detector | Both revocations and the next order passed, in four clusters of four. |
| The marked test, with the race detector | The mark held in 12 runs of 12. Six of them shared two cores. |
| The same without the mark | It failed with the marked message in six runs of six. |
| A copy that gives the last order 60 s of its own, without the race detector | The first of its ten clusters took no order, in eight runs of eight. |

The last row matters, because the second revocation used up the test's whole 40 s in those eight runs. The test's last order then has no time left, and by itself shows nothing.
Whoever mends the bug should give that order its own time, or a `revoke` that rightly waits for long would look like the bug.

The mark would fail if all ten clusters escaped the bug, or if a cluster did not start. Neither was seen.
