# Bug 644: a starved site, or a cut between two, holds up the receipts of full nodes

Status: open. No fix has been tried in the product yet.

An independent tester of stalls found it at 52238234. No receipt is lost, and no sum is wrong.

**The steps.** Nine full nodes in three sites take 220 banks. A site is starved, and no receipt comes for 6 to 14 s. After a cut between two sites, the slowest receipt takes 7 to 15 s.

**The causes.** A site is marked node by node, a move voids the acks of every upload under way, and catching up competes with new pieces. [Bug 643](643-marks-come-off-a-starved-node.md) adds to it.

**The test.** There is none in CI, since only a timed run at full load shows it.
