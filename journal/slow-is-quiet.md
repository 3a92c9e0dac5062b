# A slow link is set aside as a silent node is

## The problem

[A slow link cost more than a dead node](what-a-fault-costs.md): 4 s at a replica, 13 s at a site, and 13 to 20 s at the ledger's leader.
We traced every call of such a round. A jury sat 0.2 s after the fault, and acquitted the node, since it had answered.
Raft's streams then stalled behind 30 pieces for 6 s, so no mark could be written. The hand-over came after 9 s.

## The design

**A juror also has the node move bytes** (`control/links.go`). It sends 128 KiB and gets as much back, beside its usual question.
If that is late, it does the same with three nodes of other zones, replicas first. The verdict is the jury's, and the mark is `quiet`.
A juror that finds the leader slow or silent tells its own voter, and the old rule for a late leader does the rest.
