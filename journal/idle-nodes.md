# Letting an idle node sleep

## The problem

At 69fb31e an idle cluster of 12 used 0.6 of a core. A node without a vote woke 460 times a second, and the leader 2,500 times.
Idle means that a round is open and nobody uploads.
The aim was a third of that, with a stopped node or leader left as quickly as before.

A processor profile says little here, because a third of it is Go's scheduler. Counting in an execution trace how often each goroutine ran
showed more. By the timers, twelve nodes made about 90 linearizable reads a second between them, and for each the leader sends a heartbeat to every voter.

## What we did

`clock.Activity` is busy for 3 s after an event. A loop that polls keeps its old pace while that lasts. Otherwise it sleeps for long, and the
next event wakes it. A node's view is busy when it changes, when a bank calls, when anybody wants it fresh, and for as long as a round has
a receipt, since that round could close at any moment. A voter is busy after a write, an election, damage or an unanswered probe.

| what | busy, as before | idle | why nothing is noticed later |
| --- | --- | --- | --- |
| a connection probes its member | every 0.3 s | every 30 s | any call that somebody waits for starts the probes, and so does a poll that is 250 ms late |
| a node polls the ledger | each stream, every 0.5 s | one stream in turn, every 2 s | it is out of touch 5 s after its last read, as before |
| a follower probes the leader | every 125 ms | the leader holds each probe for 375 ms | a death ends the call at once, and a pause is still noticed within 625 ms |
| the leader probes the voters | every 250 ms | every second | a held probe that breaks wakes it, and silence counts from when the usual probe would have gone |
| a node probes its neighbours | every second | every 4 s | unfitness counts from when the usual probe would have found it |
| a node without a vote asks who votes | every second | every 5 s | the leader's first probe of a new member wakes it |
| the reserve of space, damage, removal, metrics | every 0.1 to 1 s | every 5 s or more | they follow a write or a change, which wakes them |

## Figures

`benchmarks/idle.py`, on an otherwise empty machine with 32 cores, timed alternately. It waits 20 s after the start and measures for 15 s.

| processor time in ms a second, three runs | 69fb31e | 888ce38 |
| --- | --- | --- |
| **all 12 nodes** | **649, 595, 611** | **147, 141, 164** |
| the leader | 149, 141, 144 | 35, 36, 42 |
| another voter | 71 to 105 | 22 to 27 |
| a node without a vote | 18 to 23 | 1.3 to 2.7 |
| its wake-ups a second | 399 to 501 | 40 to 51 |

The medians give 0.24. `go test ./internal/node/voter -run MeasureIdle -measure -v` times the next write after the leader of an idle ledger stops:

| median (worst) of five, in ms, three runs | 69fb31e | 888ce38 |
| --- | --- | --- |
| killed | 305 (327), 229 (301), 266 (289) | 190 (192), 191 (192), 165 (191) |
| paused | 723 (757), 752 (848), 704 (808) | 663 (863), 662 (720), 749 (770) |

The two comparisons took about 4.4 core-hours. The other rows of the first table are argued, and were not timed.

## What we tried, and wrong guesses

These are single runs on a crowded machine, beside 69fb31e and from 10 s after the start, so they show only the trend.

| step | share of 69fb31e |
| --- | --- |
| the voter's own loops wait for events, the connection stops probing, and the poll slows to 1.5 s | 0.56 |
| one stream for each poll, held probes, and fewer probes of voters and neighbours | 0.43 |
| the poll slows to 2 s, and nodes without a vote ask less | 0.36 |

- We took 0.36 for the floor. But a cluster is not yet quiet 10 s after its start: connections move to their preferred members, which
  restarts watches and so wakes the node. The script now waits 20 s.
- With `GOMAXPROCS=1` the first step's 335 ms fell to 219, since the scheduler wakes no second thread. We did not switch to that when idle,
  because a repair or a burst of handshakes would then begin on one core.
- A slower Raft heartbeat was not tried, since it would change a busy ledger too. Most of what is left is etcd's: that heartbeat, its
  other timers, and a prober that makes a TLS handshake with each peer every 4 s and has no setting.

## What it costs

- A neighbour that stops in an idle cluster is marked down no later than before, but up to 3 s sooner, so it has 7 s of the default 10 to
  come back. Likewise a silent voter can lose its vote 0.75 s sooner.
- An idle node's view may be 2 s old, and its list of voters 5 s. A watch that falls silent without failing is found within 2 s for each
  stream that the node follows, or as before once a bank calls.
