# Bug 586: A node crashes if a folder cannot be synced just as it takes a log

Status: fixed.

`TestLowBitsAndLettersUnderFaults` showed it once in CI, while a node's syncs failed. The node ended with a nil pointer in `writeWAL`.

**The cause.** If the sync of the parent folder fails, etcd's `wal.Create` closes that folder, which overwrites the error. It then returns no log and no error.

**The fix.** The node takes that for the failure of the disk that it is. It has no test of its own. With `strace -e inject=fsync:error=EIO` on the tests of `etcdfiles`, the old code crashed and the new one returned the error. The fix costs nothing, and has not been attacked.
