# Bug 157: A disk from just after `sealedsumd restore` never catches up

Status: mended.

## How it showed

An independent tester found it. A node got back its disk from between a restore and its first start, and the cluster had since been overridden with a first round.
The node exited at every start (§F2, §F11), and advised emptying every node's data folder, which would have lost every round since the restore.

## The cause

A founder keeps its genesis until it has seen the ledger, and then checks that the ledger began from the same backup and first round. It took any other first round for a mistake of another founder's, even a later one.

## The fix

If the ledger has a later first round, and an operator has resumed it at or after this node's, the genesis is out of date. The node deletes it, and catches up like any other with an old disk.
With a later first round and no such order, no round has opened since the restore, so the old advice loses nothing.

## The tests

`TestAFounderWithAnOldGenesisJoinsAClusterThatHasMovedOn` failed without the fix. It checks the rule alone.

## What it cost

Nothing.

## The attack

An independent check found no fault. The tester's script and its control pass on three real nodes, and the test fails with the fix taken out.

By reading: a founder that was given too low a first round still exits, unless an operator has resumed the ledger at or after that round. It then creates nothing, so no round's number is used twice.
After a second restore from a backup that is older than the first one's resumption, the node exits until an operator resumes.
