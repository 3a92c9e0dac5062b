# Bug 164: A node exits if its disk fails a read of its kit

Status: mended.

## How it showed

An independent tester of the promises made some of a node's system calls fail with I/O errors. Three times that hit the reading of the kit, as the node started. It said so and exited, and worked at its next start.
§F11 allows no such exit. Nothing was lost.

## The cause

Any error in opening the kit ended the program.

## The fix

After an I/O error there, the node logs it and tries again every second. A kit that is missing or damaged still ends it, since waiting would not help.

## The tests

`TestANodeWaitsForADiskThatFailsToReadItsKit` in `internal/node/daemon` fails without the fix.

## What it cost

On a disk that has failed for good, the process stays, with no port open. Its log says why.

## The attack

An independent check made each file of a real node's kit fail to be read, one at a time. The node waited every time. It did the same to files in the data folder, and **a founder still exited if its genesis could not be read**.
By reading, so did a node that could not list its data folder. Both are now read together with the kit, so the node waits for them too.
`TestAFounderWaitsForADiskThatFailsToReadItsGenesis` failed before that. No test has the listing fail.

A second independent check had chosen system calls of a real node fail as it started, one file or folder at a time. The node waited when it could not list its data folder or read its key.
It stayed up when it could not list the ledger's folder. But it exited in other cases.

## The second fix

Those cases were a read of `peers` or `relied` in the ledger's folder, the listing of the store, and a second read of the kit's `genesis.json`.
After an I/O error the node now closes its ports and repeats all of its start, as a new process would.
It opens its store before it starts its ledger, and no longer after. So a node that waits for its store does not vote.

`TestANodeWaitsForADiskThatFailsToReadItsLedgerFolder` fails without this fix. The other cases have no test of their own.
The check's script was run again, and the node waited for `peers`, `relied` and the store's listing. It also waited when it could not remove `temp` from the ledger's folder.
That run did not aim at the second read of the genesis.

It cost this: a node's vote returns later by the time that it takes to open its store, which was not measured.
A start that fails at the ledger now leaves a store behind, so `init` then calls that data folder used.

A third independent check had one system call fail in each thread of a real node as it started: the first of its kind, or the third. It aimed at reads of the genesis, the certificate, the key, `peers` and `relied`,
at the listing of the store, and at syncs of the store and of the ledger's folder. The same process became ready in all 16 starts, in 9 of them after repeating its start. In the others the fault may not have struck.

## The third fix

A voter also exited if etcd could not list its folder of snapshots, which it does every 30 s, or met another failed read. etcd halts with its locks held, and its message does not tell a read from a write.
So the node now tries to write a megabyte to the ledger's folder. If that works, it replaces its own process, and starts as above. It exits only if that fails, which is what §F11 allows.

`TestAFailedListingDoesNotEndTheNode` has moved to `internal/node/daemon`, since it is the node that outlives its voter. It hides the folder, where it used to have the system call fail.

A read that fails through the database's memory map still ends the process, as in [bug 213](213-a-database-that-is-cut-short.md).
