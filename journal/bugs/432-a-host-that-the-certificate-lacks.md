# Bug 432: A node at a host that its certificate lacks passes for healthy

Status: fixed.

An independent tester of earlier leads showed it (leads 18).

The ledger checks a node's host, and the protocol does not. A node now refuses to start if its certificate lacks the host of its ledger's addresses.

The tester's script passed once on real nodes. `TestEachOfTheLedgersHostsMustBeInTheCertificate` tests the check, and starts no node.
