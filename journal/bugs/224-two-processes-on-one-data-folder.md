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

An independent check found no way to harm a running node's folder. On real processes, the tester's script lost no round. From another network namespace, `run`, `override`, `init` and `restore` were each refused, and `run` also beside a frozen node.
Thirty quick restarts never met the lock.

Key holders have no such lock. With two processes on each of four holders' folders, and some of them killed, eight rounds were right. By reading, a pledge is a file that only one process can create, so two cannot pledge differently.

One slip is not refused. If a folder is emptied under a node that has not ended, `init` goes ahead. `restore` then waits for the lock without a word, and ignores SIGTERM meanwhile. Stop the node first.
