# The door sees a full link into the cluster

## The problem

[The door](door.md) timed a piece only once it had arrived, so that a slow bank would keep nobody out. Behind one full link the nodes then looked idle, and let everybody in
([bug 422](bugs/422-a-full-link-into-the-cluster.md)). At any one moment, 72 banks that share a link look just like 72 banks with slow links of their own. The first must go few at a time, and the second side by side.

## The design

Only a change tells the two apart. While pieces arrive slowly, each node asks the others of its group twice a second how many bytes have come from each bank (`admission/inflow.go`).
`admission/ingress.go` then decides:

| state | what the doors do |
| --- | --- |
| Some piece has just arrived quickly | As before. No node is asked anything |
| All pieces are slow | They let in two fifths more at a time, or as many as would end within 60% of the deadline even on a full link |
| More uploads slowed the earlier ones, and brought no more bytes | The link is full. They aim at as many as end within an eighth of the deadline. If far more are under way, those *give way*: they go back to the front of the queue |
| Nearly all uploads are too slow for the deadline, and there is no quorum | They guess that it is full, since the deadline is lost otherwise |
| A bank comes that took no part in the trial | Each door lets one such *scout* in, and another if it has been shut for a quarter of the deadline. If the rate doubles, only some banks share that link |
| The rate falls when uploads give way | It was not full after all, and they let more in again |

A bank's link is not probed while the shared one may be full. Every bank would pass for a straggler.

## What was tried

The tester's script has 72 banks behind a link that carries 24 updates by the deadline, and wants a quorum of 16 by then. Banks that come three at a time by themselves get 22.
The machine had a load average of 160 to 470 on 32 cores, so banks took seconds to start. Each figure is one run, and each row includes those above it.

| step | receipts by the deadline | what was still wrong |
| --- | --- | --- |
| before | 0, 0 | |
| rates over half a second, measured only while a door had a line | 0 | Banks that came slowly never made a line |
| measured whenever banks come | 2 | Bytes come in records of 16 kB, so half a second showed 18 of about 36 uploads |
| rates over 1.5 s, and a place is kept until its upload shows | 1 | Probes and handshakes took up to 40% of the link for seconds, and six banks passed for stragglers |
| no probes while the link may be full | 1, 2, 3 | Up to 21 banks were in before the first byte came, and the trial added ten |
| uploads give way | 16, 19, 13, 18, 17 | A trial of less than 30% shows nothing, so it could take two |
| each trial adds two fifths | 21, 20, 20 | A link that only some stragglers shared shut the doors to all |
| scouts | 15, 21, 20, 20, 20, 19 | The first shared its four cores with two more clusters and other tests |

We guessed wrongly that a careful door would be enough. An upload shows seconds after it is let in, so the door always errs, and must be able to take that back.

Weighed on paper, and not built:

- **Each node judges by itself.** It sees a part of each upload, and that part changes with the bank's window.
- **Read the later uploads' bodies last.** The kernel takes a whole piece without being asked, and a bank sends a late piece again to another replica.

## What it costs

- Where all banks have slow links of their own, the doors open by steps of about 2 s. That time [is given back](time-that-is-owed.md).
- A wrong guess pauses uploads for several seconds, once in a round.
- A true straggler waits in line while the link is full.
- Banks that agree to slow down together can make the link look full for as long as they keep sending, which is at most two updates each at each node. So can a lying node.
- Each round learns the link anew, and each model and each group of banks by itself.
