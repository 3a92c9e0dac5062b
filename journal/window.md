# A window between the door and the entry

## The problem

Five nodes with half a core between them gave fewer receipts under overload than at c092c165 ([half a byte](half-a-byte.md#overload)).
Saturated machines paid more for each byte than comfortable ones, and their slowest receipts waited three times as long as the typical one ([six nodes again](where-the-time-goes.md#six-nodes-again-commit-a2631b48)).

**Both had one cause: too many uploads were under way.** On the starved nodes about 28 were between the door and their entries, and each took 3 s. Ten give the same throughput.
On six nodes with a sixth of a core each, an upload that its link allows in 2.5 s took 18 s longer.

- The door's gauges time a piece from its arrival. A busy node's queues are before that, in the kernel and the scheduler, and look like slow banks.
- A door [keeps pace](cost-of-memory.md#a-door-that-keeps-pace) with the others however busy it is. So each bank that one door lets in can bring in about four more.
- Every step of a checkpoint waits for the slowest of five nodes. A write to the ledger took 20 to 1,000 ms behind the uploads, and a cycle has four in a row.

Go has no priorities among goroutines. The only way to put the work that finishes receipts first is to keep the queue before it short.

## The design

While the processor is busy, a door has only so many banks between itself and their entries (`admission/window.go`). That window is the door's part of the entries that its group gets in 1.5 times the quickest such time, and at least two.
If uploads are as quick as ever, it grows by half each time. If they take longer, it shrinks. The time includes every queue at every node, and all doors count the same entries, so no message is needed.

| the case | what happens |
| --- | --- |
| A slow or stalled bank | It leaves the window once it is on course for four times the quickest time |
| A host that only stalls now and then | The processor counts as busy only if over half of the looks find goroutines waiting, and the machine is under 30% idle |
| Later banks have slower links | The node gets time to spare while banks wait, and then takes their time for the quickest |
| One line is longer by chance | That door's window grows, to at most twice the others'. It hears the lines in its neighbours' health |
| A round of small updates in one shard | It has no window, since its rush is through before one could be measured |

Five smaller changes came with it.

- **The porch greets every bank whose upload is large.** A short processor kept the line at about a dozen. The others waited for their handshakes without a ticket, were refused after 25 s, and began again elsewhere.
- **A late mark and the next checkpoint are one write.** Checkpoints are no more frequent than their spacing allows.
- **A node that has reported its sums waits for its watch,** and no longer reads the ledger before it reports those that it has copied as a standby.
- **A pending bank has the replicas asked only once the sums stand still.** That took the calls between nodes for it from seven a bank to two.
- **A node that is busy on little processor time marks no other as starved.** A process that has had a rest wakes promptly for a while. In one run at ten times the load, two of five equal nodes were marked within 7 s, their shards moved, and 78 banks had an entry by the deadline.

The rule that shut the door for late sums has gone.
