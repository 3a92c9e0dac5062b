# Bug 217: Rot on two disks takes the sum of a round that has just published

Status: mended.

## How it showed

`TestWorkloads/faults-bitrot` failed once in continuous integration, at fce3a14. Its first fault rots two replicas of a shard as the round publishes.
Every bank got the aggregate, but the audit waited for two minutes and never got the sum. The bench excused the round, as it does when a node lacks a piece after two disks were struck. The test allows no excuse.

That run's logs are gone. Sixty runs of its first round all passed. With the third replica killed for the first eight seconds, two runs of two ended with the same report:
no violation, six banks served, no audit, and "the faults took every copy of a piece".

## The cause

A round publishes once two replicas have each result. If the third is a little behind, it may have neither the sum nor all the pieces. Rot on the other two then takes every copy of the sum and of what it is made from.
The nodes keep the aggregate in memory, so banks fetched it, noticed nothing, and did not send their pieces again until their next call. Until then the round could not be audited or retire.

## The fix

A node keeps each sum that it has made in memory, until the round retires, is abandoned, or a later one publishes. If the disk's copy is damaged, readers and other nodes get that one, and the disk is mended from it.
The workload and its test are unchanged.

Memory does not outlive a process. If both nodes restart or lose their disks in that moment, the banks must still [send their pieces again](../../docs/guarantees.md#disks).

## The tests

`TestAResultOutlivesRotOnBothDisksBeforeTheThirdHasIt` runs real processes, and fails without the fix. `TestASumStaysInMemoryUntilItsRoundNeedsItNoLonger` shows that the memory is freed.
The run with the third replica killed passed four times of four with the fix.

## What it cost

A node holds its shards of one sum in memory for longer. That is usually for a few seconds, and until the next round publishes if a replica is down and there is no spare.
With three nodes and 50 million parameters, a sum has 131 MB. With one node dead, the others' resident memory in each round grew by 167 MB, from about 550 MB. With none dead, one run showed no growth.

## The attack

An independent check found no fault in the fix. On real processes:

- With the third replica killed, the workload's first round passed twice with the fix, and hung twice without. With a slow link or a late disk, or with nothing else, it passed 33 times of 33.
  By reading, the two nodes whose results publish a round have both kept the sum, and keep it until a third has reported its own copy.
- Two nodes lost their sums and could not write them again, while the third was dead. The audit and a backup were served from memory. The status never called it safe to remove a disk.
  Once the third had its copy, the round retired on the two nodes' earlier reports. But the partial sums and the bank's ciphertext stayed until all three disks had the result.
- A drain was only read. It counts only files that were read from a disk or written to one.
- The workloads that wipe or roll back two disks could fail in a like way. That is [bug 226](226-two-lost-disks-in-the-workloads.md).
