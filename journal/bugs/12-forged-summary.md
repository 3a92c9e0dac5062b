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

## The tests

`TestForgedSummaryCannotLeaveOutAWholeGroup`, `TestForgedSummaryCannotLeaveOutTheLatestReceipts` and `TestForgedSummaryGetsNoTwoSumsVouchedFor` in `lab/liar`;
`TestAGroupsStreamCannotCarryWhatAllNodesMustRead`; `TestANodeSignsNoFinalSumOfAGroupWithoutAReceiptThatItSaw`.

## The cost

One report from each node of an empty group, and the round waits for two of them. One fsync before a final sum is signed.
A liar that finds an honest node which never saw the receipts is the open part of bug 13.

## The attack

Not attacked yet.
