# Bug 544: A disk that cannot read the snapshot is never reported

Status: fixed.

An independent tester of the operator's tools found it. A keeper failed every read of a chunk, also after writing it again. It stayed ready and counted no failed read, so the model had a copy less, unseen.

**Cause.** The keeper went round the part of the store that has the fix of bug 314, and took a chunk for sound once it was written.

**Fix.** Its reads count towards the disk's health, and it reads back whatever it writes. If that fails, the node is unfit until the file can be read or is gone.

**Test.** `TestADiskThatCannotReadTheSnapshotIsUnfit`.

**Cost.** One more read, and two more hashes, of each snapshot at each keeper.
