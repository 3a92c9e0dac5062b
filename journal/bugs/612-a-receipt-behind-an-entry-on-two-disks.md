# Bug 612: A receipt is given behind an entry that is on two disks

Status: fixed.

An independent tester of the core found it in 0.1.0.

**The steps.** Bank 1 gets its receipt, and never calls again. The standby returns with an empty disk. Bank 2 gets its receipt. Within 5 s the other two replicas lose their disks.
The round could then only be abandoned, which voided the receipt of bank 2, although only two disks had been lost since.

**The cause.** A replica signed for the entries that it was asked about. But a round publishes with all its saved entries or not at all, so a receipt is no safer than those before it.

**The fix.** A replica signs for an entry only if its disk also has every saved one before it (`FileForReceipts` in `blobs/updates.go`). One that lacks any already asked for a checkpoint, and now does so at once in this case too.
Earlier entries that are pending are left out, since they can be struck out, and no receipt is given behind one.

**The test.** `TestAReceiptOutlivesTwoDisksThoughAnEarlierUpdateHadLostOne`.

**The cost.** A statement looks up, in memory, each piece since the last sum. After a replica is replaced or emptied, the next receipt waits for one checkpoint.
If an update with a receipt is lost on all three disks, later banks get no receipt until its bank has sent it again. They used to get one for a round that could not publish.
Their entries still count, and the round closes. Six tests relied on such a receipt, and now do without it:
`TestAWaitingBankSendsAgainWhatEveryDiskHasLost`, `TestEveryCopyOfAPieceIsGone`, the runbook's test for lacking pieces, the test of bug 310, and two in `test_after_a_loss.py`.
In a seventh, `TestBanksGetInWhenTheirWholeGroupFails`, the last bank now must get its receipt after the earlier update is back, and not before.

**What is left.** With several groups, a replica speaks only for its own group. An update of another group that has lost one disk can still lose the other two, which is three lost disks within seconds.

**The attack.** An independent tester ran the first steps, and lost disks and strikes under load, with two groups. It held.
