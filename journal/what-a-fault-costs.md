# What a fault costs

## The problem

[Stand-ins](stand-ins.md) had been timed only on a busy machine, and before [a signer's shortcut](all-but-one.md) was taken out again. On six separate machines a kill had added 42 s.
On twelve, banks that need 125 s for their upload took up to 142 s, with no fault at all.

## The measurements

`benchmarks/faults.py` makes a case of each fault and moment. These ran on an idle machine of 32 cores, four at a time, **once each**, with all the changes below.
They are p99 added waits in seconds: the struck round of `quick-rounds.toml`, and then the next. Healthy rounds took 0.33 to 0.52, and once 0.72. Nobody was left out.

| fault | at the peak | at the close | in the download | target |
| --- | --- | --- | --- | --: |
| a replica is killed | 1.13; 0.41 | 0.73; 0.48 | 0.62; 0.54 | 1.5 |
| the leader is killed | 0.46; 0.47 | 0.56; 0.45 | 0.50; 0.48 | 1.5 |
| a replica is paused | **2.54**; 0.96 | **2.79**; 1.04 | 0.85; 0.68 | 2 |
| the leader is paused | **2.54**; 0.78 | 0.80; 0.64 | 0.40; **2.45** | 2 |
| a site is silent | 2.51; 0.51 | 1.38; 0.48 | 0.73; 1.35 | 3 |
| the leader's site is silent | 2.52; 0.48 | 2.78; 0.53 | 0.78; 0.66 | 3 |
| a replica's link carries 0.4 MB/s | 0.78; **3.95** | | | 3 |
| so do both links of a site | **13.0**; **4.0** | | | 3 |
| a replica's disk takes 5 MB/s | 0.47; 1.98 | | | 3 |
| a replica runs 3% of the time | 0.91; 1.88 | | | 3 |

| the busiest node is killed at the peak | added wait: healthy; struck | receipt wait | nodes' processor time, against the healthy round |
| --- | --- | --- | --- |
| `one-machine.toml` | 0.79; 0.71 | 2.2 | 1.02 |
| `brief-rate.toml` | 0.96; **2.06**, for a target of 2 | 4.2 | 0.78 of the round before, and 1.05 of the round after |
| `nearly-full.toml`, two runs on a busy machine | 0.95; 0.79, and 0.84; 2.01 | 5.2 and 9.3 | 0.94 and 1.13 |

A quick round with a kill took 0.98 to 1.58 times the processor time of a healthy one. An earlier set ran while the machine's host withheld most of its time. Healthy rounds then took 0.7 to 1.7 s, so we do not count it.

## The changes

| what we saw | the cause | the change | what it gave |
| --- | --- | --- | --- |
| A pause added 3.4 s | The signer's 2 s began afresh at the close, although it had called the roll a second earlier | It looks again at whether the node has become lost (`witness/poll.go`) | 2.5 s |
| Slow banks sent up to 22 MB twice | Shards moved every 11 s, until both holders of a piece had been replaced. A new ack looked only at the present replicas | It asks the former ones too | tested, and not timed |
| Those moves, on nodes that were half idle | One node was over 70% busy, mostly by its host. Less work did not make it less busy, so it seemed slower after each move | Shards move from 80%, and the pause grows fourfold with each recording in a round | 4 recordings in 316 s, where 15 had come in 220 s, with 10,000 banks |
| Answers to probes took 11% of a node with 10,000 banks | Each added up [what the banks are owed](time-that-is-owed.md), and every node asked every other | One account serves for up to a second, and later nodes ask less often | tested, and not timed |
| A slow site cost 8, 10 and 10 s in three rounds | The spare was the other node of that site. Both passed for fit, and one of them led the ledger | A laggard's zone gets one trial, a quiet node returns only if it does not fail one, and a quiet leader hands over | 4.8, 1.6 and 0.9 s in one run, but see the table |
| A slow disk cost every round 2.5 s | No single wait was long enough for a mark | What a replica loses adds up over waits. Its own slow answers no longer lengthen its allowance | it was marked in the second slow round |
| A saturated node was marked as silent for 6 s, while it moved 100 MB/s | Not known. Nearly every node had 13 to 95 banks waiting | A neighbour's crowd counts as a slow answer | tested, and not seen on machines |
| A node that came back late in a round waited 17 s for a share | Speeds must settle first | A busy node deals the shards again at once | the rule is tested, but none of our runs was busy enough at that moment |

## Wrong guesses

- **That the slow banks' links stood idle.** Their records showed the links full, of bytes that had been sent before.
- **That a kill wastes much work.** In `nearly-full.toml` it added at most 0.09 bytes between nodes for each uploaded. On the six machines, a round with no fault and all banks at once had the same 1.32 bytes as the one with the kill.
  Those machines carried 369 MB/s, and the banks offered 480. So five of them need about 180 s, and only a cheaper byte or a seventh machine mends that round. The small workload did not show the miss, before or after the changes.
- **That a slow answer could be renewed by an equal one.** Patience then stayed at its most, and a silent node among slow ones was not marked within 6 s.

## What stands in the way

[A later entry](slow-is-quiet.md) mends the slow links and most of the round after a fault, and has newer times.

- **A pause cannot cost less than about 2.4 s** if a close follows it at once. A witness is out of reach only after 2 s, which is part of the security argument.
- **A slow link at the ledger's leader costs 13 to 20 s,** and in one of three runs a bank missed the round. The link loses packets, so Raft's streams stall while most probes get through, and no mark can be written.
  [A patch](trials/stalled-reads.patch) has followers time a read after a slow probe. It gave 10 to 12 s. We left it out, since it could also unseat a leader that is only saturated, and we could not try that at scale.
- **A bank's question about its third disk has no second call beside it.** One that has gone to a node on a lossy link waits for TCP's retransmissions, which we take to be the rest of those seconds.
- **The round after a fault is 0.1 to 0.6 s slower** than a healthy one, mostly in the question for the key. We did not find out why.
- **The marks `slow` and `cramped` keep their own rules.** A slow node now sits out as a quiet one first. But only `slow` lets it stand by where there is no spare, and `cramped` is for one model alone.
