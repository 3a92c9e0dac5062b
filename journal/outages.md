# An outage does not count towards the deadline

## The problem

A review of operations cut the power to all nodes in an open round. When they came back the deadline had passed, so the round closed at its 240th receipt,
and 60 of 300 banks were left out. They had done nothing wrong, and a bank that misses a round can have its step read (bug 55).

## Options

Only the last was built.

| option | why not |
| --- | --- |
| The first node back writes a later deadline in the ledger | One node's word, or its clock, would extend a round. It cannot tell an outage from its own absence without a write to the ledger every few seconds. |
| A fixed grace after any restart | A rolling restart would extend rounds, and a pause would extend none. |
| `round extend`, by an operator | The round closes before anybody has typed it. |
| Each node leaves out its own gaps, and nothing more | After three nodes have each been away for 20 s in turn, all are 20 s behind, with no outage at all. A node that was away shows a false deadline. |
| **Each leaves out its own gaps, and catches up with the age that two others both report** | Chosen. It needs no new record or message: a node's health already had its age of the round, and a close already needed two clocks. |

A gap is time in which no linearizable read of the ledger succeeded, so a kill, a pause and a lost majority are one case. During an outage every node has a gap, and nobody
is ahead to catch up with. During any other absence most voters have none. The second highest report is never above an honest node's, so one liar or wrong clock hurries nobody.
No node's age is ever lowered. One that is ahead of all the others only *shows* theirs, since it can close nothing alone.

To know when it died, a node writes its reading every second until the deadline. The note keeps its name and its two old fields, so that of 51b61273 reads as "age 0 at the opening".

## What had to be added

- **An outage that begins just before the deadline.** For its first seconds it looks like a failover, so two clocks agreed on the deadline, and the close went through when the ledger was back.
  A loss of touch now voids what was agreed, and a node that has not heard from the ledger for a second reads it before it agrees. In the last second the close may already be on its way, so the promise leaves that out.
- **The note must not vouch for the disk.** Any write that succeeds cleared a node's "cannot write". A small one every second would have kept a node with a full disk from being marked down. This was found by reading.

## Figures

Five real nodes, a deadline of 30 s, and absences of 20 s (`an-outage-does-not-count-towards-the-deadline-and-a-failover-does`, in `lab/promises`). One run, on a loaded machine.

| what happened | the status showed the deadline at | the close was seen at |
| --- | --- | --- |
| all were killed, and later all were paused | 71.2 s | 71.3 s |
| three of five voters were paused | 50.5 s | 50.3 s |
| two nodes were killed | 29.8 s | 30.0 s |

## What is left

- An outage is taken for up to 3 s longer than it was, so one of 13 s may count as long.
- It ends when two nodes are back in touch. Banks that are still backing off, or must get their acks again, lose that time.
- On three nodes, a node that was away alone cannot catch up while another lies or has a slow clock. The round is then longer by that absence. That takes two faults, and looks just like an outage after which the third node lies.
- A ledger that reads but cannot write, and a cluster that banks cannot reach, are not outages.
