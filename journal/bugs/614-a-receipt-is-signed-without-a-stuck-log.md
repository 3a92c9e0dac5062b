# Bug 614: Of three voters, one whose log is stuck is passed over in silence

Status: fixed. It was the rest of K2, and was listed as a limit.

An independent reviewer of 0.1.0 showed that a fix was left to try.

**How it showed.** A node passes its probes, and neither of the others can reach its ledger. After 20 s it signed for receipts that its log lacked. They were then in two logs, and only that node's own log said so, although §S15 promises that the status does.
On three real nodes with that port cut, the receipt came after 21 s, with no mark and no warning.

**The cause.** The wait for the third log had an end of its own, beside the one rule by which a small cluster goes on with two disks.

**The fix.** The wait has no end. After 20 s the node reports a problem, and is marked down like a dead one. The other two then give receipts, and the status says that those rest on two disks.
In the same run the receipt came after 31 s, with the mark and the warning. The node was back 3 s after the cut had ended.

**The tests.** `TestNoReceiptIsSignedThatTheLogOfAWorkingVoterLacks` was expected to fail. It waited without a limit, and now gives up each wait, as callers do.
`TestALogThatIsCutOffMakesItsNodeUnfitUntilItIsBack` replaces a test that required the passing over. The run on real nodes is not in the repository.

**The cost.** The first receipt also waits for `replace_after`. While the cut lasts, the pieces are on two disks too, and the stuck node deletes nothing.
A node without a vote that cannot reach three logs becomes unfit in the same way. That takes a cluster of four or more with only three voters.

**What is left** is [the limit of two working nodes](../limits.md#a-a-third-disk-cannot-be-waited-for-on-three-nodes).
