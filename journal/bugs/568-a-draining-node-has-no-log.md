# Bug 568: If the third working node drains, receipts are in two logs

Status: fixed.

An independent tester of the core found it on four nodes. One was draining, and another died or had a full disk. The draining node took the third copy of the pieces, but the ledger stayed at two voters. Each receipt waited 20 s. Two lost disks then took the open round, or the whole ledger.

**The cause.** A draining node could keep a vote ([547](547-a-drain-gives-a-vote-to-nobody.md)), and was never given one. So it had none once its vote had moved, or once it had restarted.

**The fix.** While fewer than three other nodes work, the leader places votes as if one draining node were staying. It gives the vote up again when another node can take it. A revoked node also counts as draining, and never stands in.

Five new cases of `TestMoves` cover it, and three failed before. The tester's script now passes in both forms. The simulation of voters has no draining node that may stand in.

**The cost** is one copy of the ledger to the draining node.

**The attack.** Another tester revoked the dead node. Only two nodes were then staying, so the leader wanted two votes, and took the stand-in's away. A stand-in now counts there too. Two more cases of `TestMoves` failed before.
