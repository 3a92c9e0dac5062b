# Bug 14: Honest nodes give receipts in a round that they have published

Status: mended for four nodes or more; a limit of the fault model for fewer. What is left is [a limit](../limits.md#c-a-compromised-node-with-the-other-witnesses-out-of-reach).

With four nodes or more, a liar and one node down no longer give a false receipt, or a second close: see [three witnesses](../three-witnesses.md).
The rest of this file is from before that. What it says is left now takes three nodes, or two honest ones out of reach.

## How it showed

One node marked a finished round as open, let a late bank upload to honest nodes, and put the record back. The bank had a receipt for a round that had published without it.

## The cause

A node believed the phase in the ledger, although it had itself seen the round close.

## The fix

A node notes each close that it sees in `store/witnessed`, with a hash of each group's list. The close is on its disk before it signs a voucher or a final sum.
From then on it acks no new piece and commits no claim for that round, and confirms only the receipts that it had seen before or that are in those lists. Repairs are still taken.

Before a node vouches, it [asks all the others](13-invented-or-deleted-receipt.md#the-fix) what they have seen, and the question names the lists that it has committed to. A node that has heard that
confirms only the receipts in those lists, and vouches for no other statement of the round. A node that starts asks all the others what they have committed to, before it confirms any receipt.
Whoever misses either question is greeted again every 5 s, until it answers.
A node that the liar stops through its ledger [first hands over](13-invented-or-deleted-receipt.md#the-fix) what it has committed to, and is given the same of the others. Both sides keep that on their disks.

## What is left

A liar can vouch with one honest node, and confirm a later receipt with another, if the two have been out of each other's reach since the close. This is [bug 13's open part](13-invented-or-deleted-receipt.md#what-is-left) with the two steps
in the other order, and the same argument holds: the second node cannot tell it from a round that is still open while the first node is dead.
A node does not ask again for each receipt, which would be a call to every node for every bank. So the hole lasts up to 7 s longer than the argument needs, once they are within reach again.
To ask each time would not close it, since the liar chooses when to pass on the late upload, and would do so during the outage. To wait for the answer would break promise 10.
The liar can cause that outage by [a flood](13-invented-or-deleted-receipt.md#floods) that is heavy enough. Meters against floods were tried, and not kept.

## The tests

`TestNodesGiveNoReceiptInARoundThatTheySawClose` in `lab/liar`, with one group and with two; `TestANodeConfirmsOnlyWhatIsOnItsDiskAndWasThereAtTheClose`.
`TestANodeThatMissedTheCloseConfirmsNoLateReceipt`, `TestANodeThatWasCutOffAtTheCloseHearsOfItOnceItIsWithinReach` and `TestANodeThatWasAskedAboutARoundSignsNothingAgainstIt` are for the asking.
`TestNoLateReceiptIsConfirmedOnceTheVoucherIsStoppedThroughItsLedger` and `TestANodeSignsNothingAfterItsHandover` are for the handover.
`TestNoLateReceiptIsConfirmedWhileTheVoucherIsOutOfReach` shows what is left, and is expected to fail.

## The cost

One fsync at each close. A node gives its first receipt up to 2 s after its start, if another is silent. A round that was closed by a forgery cannot be opened again, and must be abandoned.
A forger that shows a node more closed rounds than it remembers, with high numbers, makes it refuse all rounds below those. The way back is then a restore onto new nodes.

## The attack

An independent check agrees with the argument, as far as it does for [bug 13](13-invented-or-deleted-receipt.md#the-attack). It found the last of the costs by reading.

By running, it found that a node raised no objection to a round that had been opened again. It took no uploads, so the round waited with no true reason in the status and no alert of a forgery.
The node now objects (`TestANodeObjectsToARoundThatHasBeenOpenedAgain`). A second check read that further mend for an objection to an honest round, and found none.

The asking was added later. A further check read it, and found no way to a late receipt while the two nodes are within reach, and no lasting refusal of an honest one.
One lying node can say that it has committed to a far later round. The others then confirm no receipt until it is revoked, and their refusals name it.
It could also put a node out of reach for a moment, by making it restart. The handover was added for that. [Bug 13](13-invented-or-deleted-receipt.md#the-attack) tells of the attack on it.
By reading, that found no way to a late receipt once either node has had the other's handover.
