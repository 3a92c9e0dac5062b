# Bug 677: with an existing etcd and three nodes, one disk that is lost during a restore blocks it

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It breaks §A19. Nothing is lost.

**The steps.** A backup lacks the newest key. Just after three nodes are told to restore, one loses its disk and starts empty. Every further `restore` fails, and `round resume` is refused for want of the key.

**The cause.** With an existing etcd, a node names no key until two others have said which restore they know of. An empty node said nothing until the resume, which needs that key.

**The fix.** An empty node passes on the restore that two others name alike, since one of them is honest. It keeps nothing of that. To let a node go by its own note was the other option, and would have believed an old disk.

**The test** is `TestAnEmptyDiskPassesOnARestoreOnlyIfTwoOthersNameIt`. It costs nothing.
