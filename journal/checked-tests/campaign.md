# Changed checks: the fault campaign

## The last edits of the check of the promises

[That check](promises.md) tightened the campaign in 461945b. Somebody else has now read those edits, and run them.

| change | verdict |
| --- | --- |
| After a restore, only a status that says that it does not know its latest round is excused, and not one that names round 0. | Stricter, and right: an unexcused status counts as round 0, which `reads-in-order` catches. **Still too wide,** since the excuse lasted to the end of the run. It now ends for every call that begins after a new round was seen to publish. |
| `publish` may give up one round of each model, and none before the revocation has begun. | Stricter, and right. But it could **fail by chance**: a try that was cut off after it had abandoned a round never said so. The campaign now reads that round from the signed orders, with the same limits. It is generous in one way: the one round may also be given up by a later `publish` than the first. |
| The revoked bank's turn ends with its certificate. | Sound. The seven minutes of seed 77011 that had shown the wait now pass, at 1833c2a: 189 rounds, 167 faults. |

## Changed since, and not yet checked by another

- A call that runs into its limit gets twice as long at its next try. The first limit is still 15 s, and the time for recovery is as it was. Before, a `publish` on a starved machine was cut off at every try.
  `TestACallThatIsAlwaysSlowerThanTheLimitEndsAllTheSame` shows it.
- A restore first waits for the operator's orders, and holds the round of every model. `TestEachDisasterUnderLoad` has no orders and one model, and the same draws as before.
- The record has a new event, `forfeit`, for a published round that an operator gave up. That round may then answer `abandoned`, need not be readable, and may be missing from the chain. It may not take an update or come back as another.
- Check `delivered` allows `round_closed` to a bank that asks for the key of a round which a restore or an override has given up. No campaign had both letters and restores before.

Only those faults record the last two, and each has records that must fail in `TestBadRecordsFail`.
