# The bank sends the second copy

## The problem

Six two-core machines carried 433 MB/s, which is 1.63 times c092c165's rate, and Harrowgate offers 480 ([the runs](where-the-time-goes.md#six-nodes-again-commit-a2631b48)).
Over a third of their time went to carrying packets, and an uploaded byte crossed a node's link 3.4 times. One of those crossings, and one pass of the cipher, is the first replica's copy to the second.
[An earlier entry](half-a-byte.md#what-did-not-pay) had only estimated what the bank could save them by sending that copy itself.

## The design

A small round already let a replica store a piece without copying it. That now holds for any piece, so one routine, `ingest.Service.keep`, stores a piece whoever sent it.
The rules for a commit are unchanged: two acks of one hash, from replicas in different zones. So a bank that sends different bytes to the two, or sends to only one, gets no entry.
It can fill no more of a disk than before, since each node counts a bank's versions of a shard by itself.

| question | choice | why |
| --- | --- | --- |
| When does a node ask? | Once its meter shows the processor 80% busy, or banks have queued for half a second for want of processor or of the links between nodes | The meter needs 4 s to say anything, and a round of `node-standard` lasts about 8 s |
| When does it stop? | 10 s after the last queue, and after the meter has fallen below 50% | The help takes away about a third of the load. With one threshold the node would stop asking as soon as it worked |
| When does it never ask? | While it pushes third copies, while the banks' shared link is full, and for a slow disk | The bank would need three copies in the first case, and gains nothing in the others |
| Which banks agree? | Those whose rate so far would carry the whole update twice in a quarter of the deadline, in 40 s, and in the time that is left | A quarter is where the door draws the line for stragglers. The bank judges each piece anew, and can always finish singly in half of the time that is left |
| Whose word counts? | The second largest time that any node has allowed | One lying node could otherwise make a straggler late |
| What if one replica fails or is late? | The bank asks the other for new acks, as it does when it resumes | That node then copies the piece, with all that it knows of late copies, stand-ins and zones. The bank needs none of that |
| How many requests are under way? | A piece that goes twice takes two places in the window | Each copy holds a node's buffer while it arrives. Both are sent from the same memory |

We considered keeping the first replica in charge, by having it ask the second for its ack. That costs a third request for each piece, and the bank's slow link would look like a slow node.
