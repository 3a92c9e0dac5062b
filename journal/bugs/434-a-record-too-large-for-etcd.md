# Bug 434: A round's record is too large for an existing etcd

Status: fixed.

An independent tester of etcd found it (dependencies 2).

The record names three nodes for each shard of each group. A round now has only as many groups as fit in 400 KiB, and the status shows any refusal by etcd.

The test is `TestTwoPlacementsFitInOneTransaction`. The tester's script passed, in one run.
