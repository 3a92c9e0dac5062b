# Bug 224: Second processes on the nodes' data folders replace the ledger

Status: mended.

## How it showed

An independent tester of the nodes found it at fce3a14. Three nodes were started a second time on their data folders, from another network namespace, as a second set of containers on the same volumes would be.
The new processes heard no leader, made a new log, and deleted the one that the running voters had open. Those went on giving receipts for some seconds. After a restart, rounds that banks had fetched were gone. It happened in four runs of four.

## The cause

Only the ports kept a second process away from the data, and each container has ports of its own. `sealedsumd override` relied on the port too.

## The fix

A node locks its data folder for as long as it runs, and so does `override`. Either waits five seconds for the lock, in case a process is just ending, and then refuses. `restore` refuses a folder that has been used before it waits for that lock.

On a file system that has no locks, the node logs a warning and runs as before. Nor does a lock reach another machine that has the same disk attached.

## The test

`TestASecondProcessIsKeptOffARunningNodesDataFolder`, which fails without the lock. With the fix, the tester's script had the second processes refused, and all eleven rounds stayed.

## What it cost

A node cannot start while an earlier process of its own still hangs on the same folder, even in another container.

## The attack

Not yet made.
