# A bank that waits costs almost nothing

This replaces the gate of [overload.md](overload.md). Tickets, probes and meters ([admission.md](admission.md)) remain.

## The problem

At 51b61273, more load gave fewer receipts. Five nodes with half a core between them took about 240 banks in 20 s, and 12 to 23 when 2,500 came
([bug 200](bugs/200-a-burst-starves-the-ledger.md)). After a restart with 2,400 waiting banks, no node joined within a minute. There were three causes.

- **Work came before admission.** A bank's call for the key read the ledger, and each refusal made it close its connection. 2,500 banks opened 40,000.
- **The gate's pace was a constant**, made for 100 MB/s. Slow disks had up to 80 uploads half done at the close.
- **A turn covered a piece's way over the bank's link**, for up to 100 ms. So 16 turns held a node to 46 MB/s if banks were slow, and were far too many
  if the node was ([bug 120](bugs/120-a-rush-holds-a-straggler-back.md)).

## The design

| part | what it does | what it measures |
| --- | --- | --- |
| the porch (`transport/porch.go`) | puts off a new bank's handshake, and computes few at once | whether the node has joined; how long goroutines wait to run |
| the door (`admission/door.go`) | holds a bank's first call, with pulses, while work is overdue | the median age of the pieces being stored and copied, and of ledger reads if the processor is short |
| places | bound the uploads that are let in, but whose load has not shown yet | one more for each that shows while there is slack; half as many when work is overdue |
| turns (`admission/turns.go`) | bound the pieces being stored and copied, the earliest upload first | how long a turn takes |

Work is overdue after 250 ms, plus the quickest time of the last minute, plus six round trips to the farthest node. Time on the bank's own link never counts.

**A place is not held for a whole upload.** It comes back when the bank's first piece, or its copy, has been stored at that node, or after half a second and the node's own
usual times. From then on an upload counts only by the work that it causes. So a slow, stalled or lying bank has nothing to hold, and no node has to believe what a bank says.
A ticket keeps a bank's place for one turn at each door. A first version let a bank have its read fail again and again from the front of the line.

**No round trip is added.** A bank asks two nodes for the key at once, as before. It waits at the first, whose answer has the ticket, and the second refuses if it has a queue.

Weighed on paper, and not built:

- **A place for the whole upload, held by a connection.** A prototype with places set by hand showed that this flattens the curves. But slow banks need a hundred places
  where slow disks need one, and a node cannot tell a stalled bank from one that waits for another node.
- **Ask the second node only once the first has let the bank in.** That saves a refused connection for each waiting bank, and costs a far bank two round trips on an idle cluster.
