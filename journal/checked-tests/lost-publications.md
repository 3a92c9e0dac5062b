# Changed tests: lost publications and late sums

These changed with the last fixes of [bug 437](../bugs/437-an-abandoned-round-is-shown.md) and [bug 526](../bugs/526-a-false-sum-loses-a-round.md). No test was renamed or removed.

| test | change | reason |
| --- | --- | --- |
| `TestARoundThatWasFetchedIsNotCalledAbandonedIfTheForgerFilesTheOrder` | It no longer signs the order itself. It runs the operator's own call against a node that lies about the tip, and fails if any order is sent. The round must then be fetched, where any answer but `abandoned` passed | The fix is that the operator does not sign. An operator that signs anyway, with a forger, is two parties |
| `TestARoundThatWasFetchedIsNotCalledAbandonedAfterItsLoss` | It expects "has its rounds up to 2", without the word "back" | The node that refuses may not be the one that put the rounds back |
| `TestAnOperatorCanEndAStopForARoundThatHasNotOpened`, `TestOneStoreOfFiveThatIsAheadStopsEveryNode` | The one store that is kept loses its manifests | With them, the round is now put back and not abandoned, which the first row tests. These two still stop the rounds, abandon them and go on |
| `TestSharesOutliveTheNextRoundOnlyIfALateSumMayNeedThem` | The later rounds have pledges, and their numbers jump | Holders count pledges now. The shares must still stay for 11 rounds, and go with the twelfth |
| The impostor and the keeper of orders in `lab/liar` | They answer the call for a tip with any method | An abandonment now asks with `POST`, and would otherwise pass them by |
| `differences.txtar` | It spoils each of the backup's snapshots in turn, and each audit must fail | A backup now has [the older snapshots](../revert.md#the-poisoned-run) too |

## The verdict

A model that wrote none of these changes has read them. All but one are as strict as before, and `differences.txtar` is stricter.

The first test has another subject. It used to ask that nodes disregard such an order, and was expected to fail. It now asks that the operator's command never signs one, and that the round can be fetched.
Nodes would still obey an order that was signed by hand and filed by a forger.
