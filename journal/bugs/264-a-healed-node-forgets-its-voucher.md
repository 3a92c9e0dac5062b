# Bug 264: A later handover makes a healed node forget its own voucher

Status: mended.

## How it showed

By reading, and then in one process. A node whose `vouched` was damaged is told by the others what it had vouched for. It kept that in the place of their handovers, so their next one replaced it.
A liar can cause those, by stopping the nodes through their ledger. The node then confirmed a late receipt in a round that it had vouched for.
By reading, a second model's healing replaced it too.

## The fix

What was relearnt has a place of its own ([bug 263](263-a-healed-witness-says-nothing.md)), in which a commitment gives way only to one of the same round or a later one.

## The test

`TestALaterHandoverDoesNotMakeAHealedNodeForgetItsVoucher`, in `internal/node/witness`.
