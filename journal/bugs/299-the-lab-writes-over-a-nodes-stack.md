# Bug 299: The lab's full disk can write over a node's stack

Status: fixed. It was in the lab, and not in the programs.

**How it showed.** In one of 21 runs of `lab/guides`, most of them on an overloaded machine, node-1 died in `TestFullDisk` with a jump to address 0x1020. The rounds and the audit were right.

**The cause.** The dead goroutine's stack held the fields of a `statfs` answer, in order: 0xef53 for ext4, the counts of blocks, 255, 4096, and the flags 0x1020 where the return address had been.
`judgeStatfs` in `lab/fault/disk` writes its answer into the node's memory. A signal ends the call, and the kernel makes it again. If the second was answered first, the node had gone on, and that memory
was used for something else. A failing fsync could likewise have truncated whichever file had taken over its descriptor.

**The fix.** The lab changes a node's memory or file only while the kernel says that the call still waits, and answers no other call meanwhile. `TestAnInterruptedCallGetsNoLateAnswer`
makes 3,000 calls under a stream of signals. Before the fix, 34 to 57 of them were written to late, in each of five runs.

`SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` would have been one line. But a node on a hung disk could then not be paused, and a snapshot of it would wait for ever.

**Another of those runs failed after 190 s,** and its output was not kept. A loop then caught a failure after 192 s, which was [a wrong wait in `TestNewHolderKeys`](../changed-fault-tests.md#recovery-and-backups).
Rounds had gone on all the while.
