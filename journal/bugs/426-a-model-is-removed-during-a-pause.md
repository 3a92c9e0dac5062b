# Bug 426: A node that is away during `model remove` exits

Status: fixed.

An independent tester of the rounds found it, as did one of etcd (rounds 4, dependencies 1).

The node took the deleted records for a ledger that had gone back. It now reads the first model's orders before it believes that, and always ends once it has begun to hand over.

The tester's script passed once on real nodes. `TestOnlyARemovedModelMayLoseItsRecords` tests that decision, and pauses no node.
