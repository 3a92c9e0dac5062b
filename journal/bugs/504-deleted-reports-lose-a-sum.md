# Bug 504: Deleted reports and a restart lose a sum whose pieces are gone

Status: fixed.

It was found by reading, when [pieces were first deleted under a sum](../covered-pieces.md) (K3). Only the reports in the ledger said what a sum's file stood for. If a compromised node deleted them, and the holders restarted, the sum was on three disks and none could use it.

Before a node deletes pieces, it now notes on its own disk which sums replace them. After a restart it takes up such a sum, and signs it again. That is not its own word alone, since it wrote the note only after three nodes had signed.
Others still use the sum only once two nodes have signed it again.

The test is `TestSumsOutliveTheirDeletedReportsAndARestart`. The cost is one small write for each checkpoint, which no bank waits for. A disk that is too full for the note deletes the pieces without it.

K3's other half is that all three copies of a sum rot. That is three lost disks, and an update is promised to outlast two.
