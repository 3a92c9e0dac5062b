# Measuring three sites on one machine

**The problem.** Every figure came from one site, and the load generator's banks made fewer calls than real ones. The next work is on distance and
on the node's cost, and is measured only with `sealedsum bench`. So that had to show what distant banks meet, and be cheap to run.

All figures here are from one 32-core AMD EPYC machine that **was shared** with eight other jobs, at a load average of 40 to 300. Each run had three cores,
and was made once or twice. TCP was BBR, the machine's default.

## The banks' calls

Comparing package `actor` with `submit` and `fetch` call by call found five differences, where we had expected one:

- No second node confirmed the receipt.
- No bank asked whether its earlier rounds were over, which a real one does before `submit` or `fetch` returns. At 150 ms that alone is 4 to 5 round trips.
- Only ordinary banks asked for the key, so the stragglers skipped it.
- With key holders, there was no early `begin`, and no read of the last manifest.
- Nobody asked what the cluster needs during a long download or wait.

Running package `client` itself would end all drift, but it encrypts on the clock and gives lost pieces back, which hides a loss. So the calls are in
`lab/actor/errands.go`, and a test compares what the nodes count for a real bank and a played one. It fails if the tidying is taken out. It covers only calls that a healthy round makes.

## The network

| option | verdict |
| --- | --- |
| `netem` | The test machines' kernel lacks it |
| A delay in the TCP relays of `fault/wire` | Not built. The relay acknowledges at once, so there is no slow start and no loss, and a silent node still accepts connections |
| `vde_switch` and `wirefilter` | Not tried. They are two more programs for each link, with taps and bridges that outlive a crash |
| **A TUN device for each namespace, and our own carrier** | Chosen. It needs no program, and namespaces with no names end with their processes |

Each node has its own namespace, not each site, so that every older fault is one rule about packets. Each region's generator is a process, as on separate
machines: the client has no hook for dialling from another namespace, and the carrier should not share a Go scheduler with hundreds of banks.

The devices offload segmentation, so one read holds up to 64 KB of 1,500-byte packets. A loss cuts just its own packet out of such a frame. This is
`go test ./lab/fault/wan -bench Carry -benchtime 85x`: four hosts send to one, and the CPU time includes both ends.

| connections | round trip | packet | carrier | MB/s | core-s/GB | late, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | 0 | 1,500 | final | 2,700 to 2,900 | 0.9 | 0 |
| 32 | 30 ms | 1,500 | final | 1,150 to 1,180 | 1.3 to 1.4 | 2 to 3 |
| 32 | 30 ms, 0.01% lost | 1,500 | final | 1,050 to 1,150 | 1.3 | 1 to 2 |
| 1,600 | 30 ms | 1,500 | first | 107 | 22.1 | 179 |
| | | | with bursts | 517 | 4.3 | 45 |
| | | | with bursts and four lanes (final) | 640 to 750 | 3.1 | 10 to 15 |
| 1,600 | 30 ms | 60,000 | first | 860 | 3.1 | 14 |
| | | | final | 1,120 to 1,200 | 2.2 to 2.4 | 7 |
| 32 | 30 ms | 60,000 | final | 250 to 270 | 1.6 to 1.8 | 1 |

The last row was not held up by the carrier, which was neither late nor busy. An earlier form of the benchmark, with larger reads, gave 1,160 MB/s there. We did not find out why.

**A wrong guess.** We measured 32 connections, saw over 1 GB/s, and took the carrier for fast enough. In the first run of `three-sites-small` packets were then 107 ms late on
average, and a healthy round's added wait was 14.6 s, while the two real banks, on hosts of their own, waited 2.7 s. A download is some 1,600 new connections, and a
distant sender paces each out two packets at a time, so the offload gained nothing. Three changes followed, and the run had all three before it was repeated:

- **Bursts.** The namespaces set `tcp_tso_rtt_log` to 31, so that a distant sender sends frames as large as a near one's. Windows and slow start are as before, but pacing is coarser than on a real path.
- **Lanes.** A write to a device does the receiver's TCP work, so each host takes its packets from four goroutines.
- **Going first.** Linux shares the cores among sessions, and each node has its own, so the carrier had a thirteenth of them. Under the race detector on two busy cores, round trips reached 7 s.
  It now has a session of its own, with a nice value of -15.

The report gives the mean lateness of each round, and warns when that puts a path off by more than 20% and 2 ms. That is no failure: it only makes waits
longer, and a busy machine would fail the tests. The check that fails a run takes the shortest round trip before round 1.

**The observer changed the result.** The coordinator asked for the status twice a second, and each answer takes a read of the ledger. With that, a submit took 25.7 to 27.1 round trips
in rounds 2 to 4 of `round-trips`, and without it 21.8 to 26.0. Over paths it now asks only in rounds with faults.

## Real banks

They run the real commands, not package `client` in a process of ours, so that their memory is what a user sees. No hook can hold a command to a link, and a proxy would
hide the round trip from it, so each has a namespace with that link. Against a running cluster they have none, and their waits then get no allowance for one.
Their peak memory is sampled every 5 ms, because what `wait` reports includes the parent's.

`limits.left_out` allows no margin before the deadline. With the 10 s of the fairness check it could never fail in `quick-rounds`, whose deadline is 10 s.

## The baseline

**`round-trips`**, at fe9a71e3, rounds 2 to 4: a submit took 21.8 to 26.0 round trips between sites, and a close 6.7 to 7.2. Of a submit, the key took 4 to 5,
the upload 8 to 9, the confirmation 3 to 4, and the tidying 4 to 5. Banks overlap in it, and wait for each other's reads of the ledger.

**`quick-rounds`**, at fe9a71e3 with the first carrier, took 13 minutes. It **fails** its limit of 5 s in three rounds. Nobody was left out.

| | measured | target |
| --- | --- | --- |
| p99 added wait in the median round | 2.0 s (1.5 s in the best) | 0.5 s |
| the same with the leader's site silent | 8.1 and 10.0 s; 6.6 and 4.6 s in the rounds after | 5 s |
| median receipt wait | 1.7 s: key 0.6, upload 0.6, confirmation 0.2, tidying 0.2 | |
| close to publish | 0.31 s | |
| bytes between sites for each uploaded | 1.40 | |

A round cost the nodes 2.4 core-seconds and the carrier 0.7, on three cores, so these waits are mostly for processors. Packets were 1.8 ms late. Each bank
connects afresh in each round, as the commands do. A training loop that keeps its connections would do better.

**`three-sites-small`**, at 93fdb59c with the final carrier, took 5 minutes 20 seconds on three cores. It **fails** its limit on the added wait in three rounds of four. Nobody was
left out. Packets had 1,500 bytes, and were 0.35 ms late. Times are p99s, in seconds.

| the leader's site is silent | added wait (limit) | receipt wait | close to publish | the two real banks' added wait | bytes between sites for each uploaded |
| --- | --- | --- | --- | --- | --- |
| never | 6.2 (5) | 3.4 | 0.7 | 1.7, 1.7 | 1.08 |
| from half of the bytes | 7.4 (10) | 14.6 | 2.4 | 5.0, 4.8 | 1.21 |
| from the close | 13.0 (10) | 4.6 | 2.5 | 4.5, 4.5 | 1.10 |
| from 30% of the download | 12.4 (10) | 17.3 | 1.1 | 3.4, 4.5 | 1.15 |

A round cost the nodes 61 to 70 core-seconds, and the carrier 35 to 43 for 9.5 GB. A real `submit` needed at most 66 MB, and a `fetch` 36. The played banks wait much longer than the real ones,
probably because 98 of them share one process's part of three cores while they download. The last round's receipts were slow before its own fault; the site of round 3 had just returned.
Measure both workloads again on a quiet machine, with all its cores, before taking any change for a gain.

With the first carrier the same run had added waits of 14.6, 26.2, 28.1 and 26.3 s, and left 17 banks out of each round with a fault. That measured the carrier.

## Not done

- Against a running cluster the run cannot measure the round trips between sites, a path's loss, or the bytes between sites, since it runs nothing on the nodes' machines.
- The network has run only as root. A user who is not root gets a user namespace, but this machine's `/dev/net/tun` is root's alone, so only the refusal and the run on loopback were tried.
- `billion` is not among the workloads, since it needs models of differences.
- In one test on separate hosts, a node was still marked slow two minutes after another site's silence had ended. We did not look for the cause.
