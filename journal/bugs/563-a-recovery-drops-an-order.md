# Bug 563: `recover --missed-nothing` drops a revocation that the same kit gave

Status: fixed.

An independent tester of the operator's tools revoked a bank while one node of three was dead, emptied the other two disks, and said that the first had missed nothing. The command said that nothing was lost. The bank then got a receipt, and no command warned.

**The cause.** The kit compared only rounds with the nodes, and none had opened since. It told of lost revocations only after a restore.

**The fix.** Nodes name how many orders of each model their logs and folders have, and the command refuses if the kit has seen more. Another operator's kit that knows of the revocation warns at its next command.
The script `a-false-word-after-an-order` failed before. The tester's case is now refused, and its control goes on.

**The cost.** One more optional field in a node's standing. The orders are not compared in a cluster that names no founding.

**A lead, from reading.** On three nodes only receipts wait for the third log. So an order that is confirmed just before two disks are lost may be missing although the word is true. The kit that gave it now notices that, and another cannot.
