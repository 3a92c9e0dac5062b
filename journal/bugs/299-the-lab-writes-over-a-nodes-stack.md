# Bug 299: The lab's full disk can write over a node's stack

Status: open. It is in the lab, and not in the programs.

**How it showed.** In one of 21 runs of `lab/guides`, most of them on an overloaded machine, node-1 died in `TestFullDisk` with a jump to address 0x1020. The rounds and the audit were right.

**The likely cause.** The dead goroutine's stack held the fields of a `statfs` answer, in order: 0xef53 for ext4, the counts of blocks, 255, 4096, and the flags 0x1020 where the return address had been.
`judgeStatfs` in `lab/fault/disk` writes its answer into the node's memory. If a signal has interrupted the call meanwhile, the node has gone on, and that memory is used for something else.

**A fix**, not tried, would keep a call from being interrupted once the lab has taken it up (`SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`). That also changes how a hung disk behaves.

Another of those runs failed after 190 s on a quiet machine. Its output was not kept, so we know neither the test nor the cause. The time suggests a wait that ran out, and so perhaps another fault.
