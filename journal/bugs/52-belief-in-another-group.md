# Bug 52: With groups, a published round is taken out of the chain against a bank's signed belief

Status: mended.

## How it showed

Every node saw round 1 publish. A liar told one bank that it had not, and made the other group's nodes the result replicas. Round 2 published with that bank's update.

## The cause

Beliefs were checked only before a voucher, and only in the receipts of the groups that the vouching node follows.

## The fix

A node checks its group's beliefs before it signs a final partial sum too, and other groups take no sum without two such signatures ([bug 12](12-forged-summary.md)).

A node whose view passed over the close, because it was slow or away, used not to note the publication at all. It now does, once it has found two vouchers for it.

## The tests

`TestNodeCannotTakeARoundOutOfTheChainToFitABeliefInAnotherGroup` in `lab/liar`; `TestANodeThatWasAwayForTheCloseStillNotesThatTheRoundPublished` in `client`.

## The cost

One pass over the group's receipts for each final report. A node that has never been shown the publication knows nothing of it, as in [bug 13](13-invented-or-deleted-receipt.md#what-is-left).

## The attack

An independent check read the fix, and saw the test in `client` fail without it. To move a group to other nodes, as in [bug 12](12-forged-summary.md), does not help here,
since every node notes a publication. It found nothing beyond the node that was never shown one.
