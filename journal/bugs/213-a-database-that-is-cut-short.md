# Bug 213: A running voter crashes if its database is cut short

Status: open.

## How it showed

The last independent check of the promises looked into an exit that its script excuses. A fault had truncated the ledger's database under a running node, which ended with SIGBUS. That is against §F11.
It repeated in two runs of two, and not without the fault. After a restart the cluster was whole, and the round was right.

## The cause

etcd maps that file into memory, and a read beyond its end is a fault of the process.

## The fix

None. Go lets a program survive such a fault only in a goroutine that has asked for that, and etcd starts its own. It would take a fork of etcd, or a second process that watches the node, which is what a service manager is.

Nothing in the node shortens that file. It takes another program that does so while the node runs, or a disk that fails a read of it. The node then ends as if it were killed, which costs no write, and fetches a sound copy at its next start.

## The test

`TestAVoterOutlivesADatabaseThatIsCutShort` is expected to fail. It tries several clusters, since about one node in six did not end. Those were not looked into; one of them logged next to nothing afterwards, so its ledger may have hung.

An independent check has [read and run the test](../checked-tests/three-mends-at-the-nodes.md).
