# A crowd shares its calls to the ledger

## The problem

Each bank causes two or three linearizable reads and one write, and each of those wakes every voter several times. That was [a third of what a small bank costs](cheaper-receipts.md#the-account).
At the same time a quick round waited for two timers: a read or a receipt was held for up to 20 ms behind the one before it.

## What changed

- **A call waits 2 ms at most for the one before it.** That still joins a burst at a near ledger.
- **A crowd waits for a tick** that all nodes share (`ledger/pace.go`). At first that was 50 ms, and a crowd was over 40 callers a second at one node, after 64 more than that since the head changed. [The present rule](#one-call-a-tick) is simpler.
  Only receipts and the reads of banks that upload are paced. Downloads, marks, reports and closes are not.
- **One read confirms all of a node's streams.** A member confirms one batch of reads at a time with its leader, so a read for each stream often cost two round trips. This was not timed by itself.

[The paced ledger](trials/paced-ledger.patch) had been put aside because banks waited longer. It gave 0.68 of the processor time on an idle machine, for 70 ms more before a receipt.
It is taken now because a bank in a crowd does not notice that, and the count above keeps it away from the rounds that would.

## Figures

These are from three cores of a machine whose load was 60 to 80, with the generator on the same cores. The nodes were short of processor time, and so shared many calls anyway.
They are the nodes' core-seconds for two rounds on three nodes, in two alternating runs.

| | 600 banks in 6 s | 400 banks in 5 s |
| --- | --- | --- |
| c092c165 | 25.7, 24.4 | |
| before the pacing (8294c2dd) | 24.3, 23.4 | 17.0, 17.2 |
| with its first form (272bd4b6) | 22.7, 22.2 | 16.3, 15.8 |
| that, and the pushed third copy | 21.6, 21.7 | |

That is 0.94 for the pacing by itself.

The target is for three rounds of 900 banks in 5 s, which saturate those cores. In three alternating runs c092c165 took 44.7, 42.6 and 52.4 core-seconds. Commit b04e9796 took 36.0, 33.4 and 37.5,
with the present pacing and that day's changes to the banks' calls and the third copy. That is 0.80, 0.78 and 0.71, **so the target of 0.6 is missed** there. It has yet to be run on an idle machine.

The first form paced from 16 calls a second, and downloads too. With 400 banks it made the median receipt 0.07 s later, and the added wait rose from 0.8 to 1.3 s to between 1.0 and 1.5. That was too much for 6%, hence the present limits.
The runs with 600 and 900 banks, on starved nodes, had no election.

## One call a tick

The counters showed why the gain was small: 450 banks still caused 0.85 transactions each. In `node-banks.toml` a node has 60 callers a second, so it called them a crowd only after 3 of the round's 5 s.
Now the round decides. With over 256 banks, a node makes one read and one write in each 100 ms, and a caller that comes alone goes at once. That left 0.34 transactions for a bank, and 0.85 of the processor time, in single runs on a busy machine.
Those runs also have a cheaper look at the voter's tenancy file, which had been 1.9% of the profile.

These are three alternating runs of `node-banks.toml` on an idle machine of 32 cores, with the data on its disk. The new side has all that day's changes to the main path.

| | c092c165 | now | ratio of the medians |
| --- | --- | --- | --- |
| ms for a bank, with two cores for each node | 15.5, 14.2, 13.9 | 7.0, 6.8, 7.4 | **0.49** |
| the same, with twelve cores for the nodes and the generator | 18.3, 18.2, 17.5 | 8.7, 8.8, 9.5 | **0.48** |
| requests for a bank | 14.7 | 8.8 | |
| syncs for a bank: the store; the ledger | 2.7; 3.1 | 2.2; 0.8 | |
| median receipt wait in a round, s | 0.02 to 0.14 | 0.32 to 0.36 | |
| p99 added wait in a round, s | 0.44 to 0.73 | 0.36 to 0.52 | |

So the target of 0.6 is met, and the price is 0.3 s before a receipt. That includes the wait for the sum that takes the update to its third disk.

## What is left

The profile of 600 banks was flat before that rule, and still is. Some rows overlap.

| | share |
| --- | --- |
| etcd, Raft, gRPC and the view | about 26% |
| ECDSA and Ed25519, with those in handshakes | 12% |
| handshakes | 10% |
| the scheduler and the collector | 10% |
| the witnesses, a third of it checking receipts' signatures | 5% |
| admission; the fold; the store | 4%; 4%; 3% |

The next steps are fewer requests for each bank, and one signature of a witness for a batch of receipts. Signing receipts is 2% at the nodes.

**An idle voter still costs 25 ms a second**, and a leader 38, before these changes and after. By the profile, about half is Raft's heartbeat of 100 ms and the wake-ups for it. A sixth or more is TLS handshakes, which we put down to etcd's prober: it makes one with each peer every 4 s and has no setting.
Since followers probe the leader themselves, the heartbeat could be 250 ms. That was not tried. It also decides how soon a wrong suspicion ends and a restarted voter is fed, so it needs all the voters' long tests.

**The ledger's client no longer cancels a late read or write.** It sends it again beside the first (`etcdconn/second.go`). We had thought that this needed callers that share no variables, but below them, in gRPC's interceptor, each call has its own reply. The gain was not timed.
