# Bug 12: With groups, one forged summary drops receipts or gets two sums signed

Status: partly mended.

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

## What is left

A liar can still drop a group's receipts, and needs no node to be down or slow. It deletes them, and names the nodes of another group as that group's replicas.
Those never followed the group. They sign that it is empty, and the round publishes although the group's own nodes object. The bank's `fetch` then fails, and says so.
`TestANodeThatIsGivenAGroupSignsNoSumWithoutAConfirmedReceipt` shows the signature, and is expected to fail. A cluster whose rounds have one group is not open to this.

We have not shown that this has no fix, and have built none. These were considered:

- A new replica asks the old ones before it signs. It must go on if they are dead, and the liar writes the list in which it looks up their addresses.
- A new replica signs only beside an old one. The liar can be an old one, since it can also forge the placement at the opening.
- Every node follows every group. That would leave only [bug 13's open part](13-invented-or-deleted-receipt.md#what-is-left), but each node would read and note every receipt, which groups exist to avoid.

The first two would need a list of nodes and a placement that one node cannot change.

## The attack

An independent check found what is left above, and ran it on six real nodes, all of them up: round 1 published without a confirmed receipt, and another bank accepted it.
The status was "mended" until then. By reading, it found no way past a node that has seen the receipts, also if the number of groups is forged.
