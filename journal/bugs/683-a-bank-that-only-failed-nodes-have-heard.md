# Bug 683: a round closes on a punctual bank that only the failed nodes have heard

Status: open. No fix has been tried yet.

An independent tester of the core found it at 52238234. It breaks §Q2. No receipt is lost, and no sum is wrong.

**The steps.** One or two replicas are cut off from the other nodes, or their disks stall, a few seconds before the deadline. A bank submits to them just then. Spares take over, and the round closes without it.

**The cause.** Only the nodes that took a bank's calls know what it is owed, and those that are marked are not asked. The others see the fault, and owe its time only to banks that they know.

**The fix to try.** When a replica of the open round is marked, owe the failover to banks that have yet to be heard, as after a crowd.

**The test** that is expected to fail is `TestABankThatOnlyAFailedReplicaHasHeardIsOwedTheFailover`.
