# Bug 224: Second processes on the nodes' data folders replace the ledger

Status: mended.

## How it showed

An independent tester of the nodes found it at fce3a14. Three nodes were started a second time on their data folders, from another network namespace, as a second set of containers on the same volumes would be.
The new processes heard no leader, made a new log, and deleted the one that the running voters had open. Those went on giving receipts for some seconds. After a restart, rounds that banks had fetched were gone. It happened in four runs of four.

## The cause

Only the ports kept a second process away from the data, and each container has ports of its own. `sealedsumd override` relied on the port too.

## The fix

A node locks its data folder for as long as it runs, and so does `override`. Either waits five seconds for the lock, in case a process is just ending, and then refuses. `restore` refuses a folder that has been used before it waits for that lock.

That left file systems that have no locks, or keep them to one machine. [The second fix](#the-second-fix) is for those.

## The test

`TestASecondProcessIsKeptOffARunningNodesDataFolder`, which fails without the lock. With the fix, the tester's script had the second processes refused, and all eleven rounds stayed.

## What it cost

A node cannot start while an earlier process of its own still hangs on the same folder, even in another container.

## The attack

An independent check found no way to harm a running node's folder. On real processes, the tester's script lost no round. From another network namespace, `run`, `override`, `init` and `restore` were each refused, and `run` also beside a frozen node.
Thirty quick restarts never met the lock.

Key holders have no such lock. With two processes on each of four holders' folders, and some of them killed, eight rounds were right. By reading, a pledge is a file that only one process can create, so two cannot pledge differently.

One slip is not refused. If a folder is emptied under a node that has not ended, `init` goes ahead. `restore` then waits for the lock without a word, and ignores SIGTERM meanwhile. Stop the node first.

## The second fix

It has two parts, since no wait can tell a frozen process from a dead one.

- **A sign** (`daemon/lock.go`). A process keeps an empty folder `in-use-*` in the data folder, and touches it every second. The next one refuses if it sees a sign change, and deletes one that has lain still for five seconds.
  It does not wait if the sign's name shows the same run of the kernel and the same file system, since the lock has then answered. A node that finds its sign gone starts afresh, and so meets its successor's.
- **A check after each write** (`etcdfiles/tenancy.go`). A voter has a file of its own, which the next process deletes before it reads the log. It looks for that file after each write to its log, and halts if it is gone.
  So whatever it acknowledges is in the log that its successor reads, whatever the timing.

To refuse every file system without locks would have stopped nodes that run today, and done nothing for locks that seem to work and reach only one machine.

`TestVotersConfirmNothingOnceOtherProcessesHaveOpenedTheirFolders` freezes three voters, starts three more on their folders, and wakes the first. Without the check they confirmed a write that was in no folder.
`TestADataFolderIsRefusedWhileItsSignIsTouched` and `TestANodeStartsAfreshWhenAnotherProcessHasTakenItsDataFolder` are for the sign.

We also ran a second `sealedsumd` whose `flock` failed. Beside a running node it was refused. Beside a frozen one it started, and the first halted as it woke, and was then refused in turn.

A node now starts five seconds later after a power cut, or if it was killed and has moved to another machine. Each write to the log takes one more `open` and `close`.

No network file system was at hand, so none was tested. Both parts need each machine to see the other's changes when it opens a file. A local file system that two machines have mounted at once does not give that, and corrupts itself.
`sealedsumd restore` still goes by the lock alone, and refuses any folder that a node has used.
