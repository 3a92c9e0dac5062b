# Bug 12: With groups, one forged summary drops receipts or gets two sums signed

Status: mended.

## How it showed

One node closed a round with a summary that listed none of a group's receipts, or only those of an earlier checkpoint. The other group's nodes published it.
With one more step two banks accepted two sums of one round, whose difference was one bank's update.

## The cause

An empty list needed no signature. Any agreed sum passed for a group's last. A node did not compare its own group's summary with the receipts, and believed any kind of record in any stream.

## The fix

- For a group that it does not follow, a result replica takes only a sum that two nodes have signed as final. The replicas of an empty group sign that it is empty.
- A node signs a final sum only once the close and its list are on its disk, and only if that list has every receipt that it has seen ([bug 13](13-invented-or-deleted-receipt.md)).
- A node does not vouch if its own group's summary is not its list of receipts.
- A group's stream may hold only receipts, checkpoints and that group's partial sums, and a summary counts only under its own key.
- Before a node signs a final sum or a voucher, it asks all the nodes that it knows what they have witnessed ([bug 13](13-invented-or-deleted-receipt.md#the-fix)).
  So it does not help a liar to give a group to nodes that have never followed it. The group's own nodes still answer.

## The tests

`TestForgedSummaryCannotLeaveOutAWholeGroup`, `TestForgedSummaryCannotLeaveOutTheLatestReceipts` and `TestForgedSummaryGetsNoTwoSumsVouchedFor` in `lab/liar`;
`TestAGroupsStreamCannotCarryWhatAllNodesMustRead`; `TestANodeSignsNoFinalSumOfAGroupWithoutAReceiptThatItSaw`; `TestANodeThatIsGivenAGroupVouchesForNoRoundWithoutAConfirmedReceipt`.
The question before a final sum has since been [dropped](../gathered-testimony.md), and the one before a voucher remains.

## The cost

One report from each node of an empty group, and the round waits for two of them. One fsync before a final sum is signed, and one call to every other node.

Groups now give a liar nothing that it lacks without them. It still wins if every honest witness of a receipt is out of reach, which is [bug 13's open part](13-invented-or-deleted-receipt.md#what-is-left).

## The attack

An independent check found that a liar could delete a group's receipts, and name the nodes of another group as its replicas. Those signed that it was empty. It ran that on six real nodes, all of them up: round 1 published without a confirmed receipt, and another bank accepted it.
By reading, it found no way past a node that has seen the receipts, also if the number of groups is forged.

The asking was added for that. A later check read it. A liar can have a final sum signed without the question, by calling the round published for a while.
That gains it nothing, since each voucher asks again about every group. What that check found by running is in [bug 13](13-invented-or-deleted-receipt.md#the-attack).

A third check got round the asking, by running it: in the first round after a restore, a forger could have a witness forgotten. That is [bug 123](123-witness-forgotten-after-a-restore.md).
By reading, it found no way to make a question or an answer too large, to use an earlier answer for another list, or to have a witness leave out a receipt that the asker lacks.
