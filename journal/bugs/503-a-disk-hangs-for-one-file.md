# Bug 503: A disk that hangs for one file is never marked down

Status: fixed.

An independent reader of the known failures listed it (K101). A disk counted as hung only if it finished no read, or no write, for 10 s. One that hung for some files and went on with others kept its shards, and receipts now wait for such a replica.

A node now also says that it is unfit while any one read or write has taken over a minute, and names the file. [The first design](../hung-disks.md) rejected a limit on the oldest write, since a busy disk honestly takes 6 s for a piece. This one is ten times that.

The test is `TestADiskThatHangsForOneFileIsUnfitUntilThatEnds`. The cost is a lock and a list entry for each read and write.

That first covered only whole files, and [a seed](../seeds-before-the-release.md#20000-seeds-from-100000001) then hung a link. `TestADiskIsUnfitWhicheverKindOfCallHangs` has the other kinds of call.
The removal of a folder or of many pieces is not timed, since it may honestly take longer, and no sum or result waits for it.
