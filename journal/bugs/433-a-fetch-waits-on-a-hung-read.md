# Bug 433: A fetch waits a minute on a read that hangs

Status: fixed.

An independent tester of earlier leads found it (leads 16).

A lone request has no others to be compared with, so only the longest silence ended it. A node now gives up such a read after 10 s, and serves another replica's copy.

The test is `TestAReaderDoesNotWaitForAReadThatHangs`. The cost is one more copy in memory of each shard that is served from the disk.
