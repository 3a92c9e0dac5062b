# Changed checks: the fault campaign

## The last edits of the check of the promises

[That check](promises.md) tightened the campaign in 461945b. Somebody else has now read those edits, and run them.

| change | verdict |
| --- | --- |
| After a restore, only a status that says that it does not know its latest round is excused, and not one that names round 0. | Stricter, and right: an unexcused status counts as round 0, which `reads-in-order` catches. **Still too wide,** since the excuse lasted to the end of the run. It now ends for every call that begins after a new round was seen to publish. |
| `publish` may give up one round of each model, and none before the revocation has begun. | Stricter, and right. But it could **fail by chance**: a try that was cut off after it had abandoned a round never said so. The campaign now reads that round from the signed orders, with the same limits. It is generous in one way: the one round may also be given up by a later `publish` than the first. |
| The revoked bank's turn ends with its certificate. | Sound. The seven minutes of seed 77011 that had shown the wait now pass, at 1833c2a: 189 rounds, 167 faults. |

## Changed since

- A call that runs into its limit gets twice as long at its next try. The first limit is still 15 s, and the time for recovery is as it was. Before, a `publish` on a starved machine was cut off at every try.
  `TestACallThatIsAlwaysSlowerThanTheLimitEndsAllTheSame` shows it.
- A restore first waits for the operator's orders, and holds the round of every model. `TestEachDisasterUnderLoad` has no orders and one model, and the same draws as before.
- The record has a new event, `forfeit`, for a published round that an operator gave up. That round may then answer `abandoned`, need not be readable, and may be missing from the chain. It may not take an update or come back as another.
- Check `delivered` allows `round_closed` to a bank that asks for the key of a round which a restore or an override has given up. No campaign had both letters and restores before.

Only those faults record the last two, and each has records that must fail in `TestBadRecordsFail`.

### The verdict on those

A third person read these changes and ran the tests of `lab/history` and `lab/actor`. None of them lets a wrong answer or a loss pass.

| change | verdict |
| --- | --- |
| The limit of a call doubles. | Sound. It is when a client hangs up, and no check rests on it. A try that is cut off stays in the record as unknown, and the limit on recovery is unchanged. A call that hangs is now tried less often, which can only fail a run sooner. |
| A restore waits for the orders under way. | Sound, but it means that **no campaign loses an order in a restore**. Only `lab/fault` and the tests of kept orders do. |
| `resume` is repeated while the cluster is unavailable, after `publish`. | As strict. Any other refusal fails the run, and the limit is the same length. It now starts at the order, and no longer at the backup, so the whole restore may take up to twice as long. |
| `forfeit` | Narrow enough. It is recorded only for the round that the fault itself let publish after the backup or on the lost disks, and only with calamities. Receipts are still held against its manifest, and the next round must chain to it or to the one before it. It excuses that round from being read at any time, also before the loss. |
| `round_closed` for the key of a skipped round. | Right: only for that round, and only for a call that ended after the fault began. |
| The excuse for an unknown latest round ends. | Stricter. The last publication is read before the call, so there is no race. |
| An abandoned round is read from the signed orders. | As strict as its limits: only after a repeated `publish`, during a revocation, and once for each model. No test reaches it. |
| The override is given on every node, with `--disks-are-current`. | As strict. It must still lose nothing. |
