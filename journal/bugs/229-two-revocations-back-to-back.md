# Bug 229: Two revocations back to back stop a ledger of three voters

Status: open.

## How it showed

The independent check of [bug 220](220-a-drained-name-comes-back.md#the-attack) met it, and the check of the promises showed it with no restore and no fault. On four nodes, two voters were revoked one just after the other.
The ledger stopped in three trials of three, against §A5. With 15 s between the commands, or with five nodes, it went on. [The leads](../testers-leads.md#two-revocations-back-to-back) have the trials.

Nothing was lost. An override with `--gone` and `--disks-are-current` brought the ledger back with both orders.

## The cause

By reading: a revoked node exits at once, and `revoke` returns before that node's vote has moved. The second order then takes the majority away.

## The fix

None has been tried, for lack of time. `revoke` could wait until the vote has moved, but a revocation is urgent, and must not be held up lightly.

## The test

`TestTheLedgerOutlivesTwoRevocationsBackToBack` is expected to fail.
