# Bug 229: Two revocations back to back stop a ledger of three voters

Status: fixed. [Bug 430](430-two-revocations-by-serial-number.md) has serial numbers.

## How it showed

The independent check of [bug 220](220-a-drained-name-comes-back.md#the-attack) met it, and the check of the promises showed it with no restore and no fault. On four nodes, two voters were revoked one just after the other.
The ledger stopped in three trials of three, against §A5. With 15 s between the commands, or with five nodes, it went on. [The leads](../testers-leads.md#two-revocations-back-to-back) have the trials.

Nothing was lost. An override with `--gone` and `--disks-are-current` brought the ledger back with both orders.

## The cause

By reading: a revoked node exits at once, and `revoke` returns before that node's vote has moved. The second order then takes the majority away.

## The fix

A node answers `unavailable` to the revocation of a voter if that would take the ledger's majority, a spare node is up, and another node was revoked less than a minute before. The command tries again, and succeeds once the vote has moved.

The first form had no minute. A compromised voter could then have put its own revocation off for ever, by inventing a spare node or by not moving the vote. The minute goes by the times that operators have signed.
For the same reason, a voter that is merely marked down does not count as missing. A revocation by serial number is not put off, since an order does not say whose that is.

## The tests

`TestTheLedgerOutlivesTwoRevocationsBackToBack` was expected to fail, and passes. `TestARevocationIsPutOffOnlyWhileAVoteIsAboutToMove` has the rule's cases.

## On four nodes

Once all of four nodes voted, an independent tester revoked two at the same moment. Both orders were taken, and the other two had no quorum, because the rule waited only for a spare.
It now also waits while four voters are about to become three. `TestARevocationIsPutOffOnlyWhileAVoteIsAboutToMove` has that case, and the tester's script passed in two runs of two.
The race had shown in one run of two, so those runs prove little by themselves. In the stopped cluster, `recover` refused the revoked node's name as unknown, and the status advised `sealedsumd override`, which was not tried.

The command took a revoked name among the awaited voters for a sign of old disks. It now does so only if no node that answers has as many orders as the revocation's number, and otherwise takes the name in `--gone`.
`a-revoked-voter-is-named-as-gone.txtar` stops a ledger of three just after a revocation, and recovers it.
