# Bug 425: A replica whose reads have healed waits for deleted pieces

Status: fixed.

An independent tester of storage found it (storage 3). Reads failed for a while on two disks, the third node was away, and the round then never published.

While a partial sum could not be read, a replica started a running sum from nothing. Once the disk had healed, it went on waiting for the pieces in that partial sum, which it had deleted.

A running sum that lacks pieces now starts again if the disk has a later sum than it began with. Two other failures were also remembered for good, and are not now.
A replica reads its own disk again for a piece that no other node can send, and it writes a sum again whose last write had failed.

The tests are in `internal/node/fold/healed_test.go`. The cost is one more read for each try of a missing piece.

It is also the cause of [seed 10084004659](../seeds-before-the-release.md). The tester's script wanted receipts while both disks failed their reads, which they no longer give. It passes once it only wants those updates counted.
