# A bank's word counts for nothing in the queue

## The problem

An independent check of 6ec6afc found that one bank could crowd the others out. It asked for acks again in a loop, each of which read
and copied 2 MB, and it called `begin` with a false `waited_ms`. Honest uploads went from 0.3 s to between 4 and 25 s, and no log named the
cause. A bank also chose its own ticket, could skip the gate with `wait_ms: 0`, and went first by declaring a slow link. A real straggler that
declared nothing was left out three times in five ([overload.md](overload.md#stragglers)).

The same loop broke the memory limit: 351 MiB with `buffer_mb = 24`. The cause was that each handler had to remember to borrow a buffer. Sums,
old aggregates, manifests, reads by other nodes and JSON bodies had been forgotten too. Now all of them call `admission.Acquire`. In the test
that showed the fault, 320 requests for acks leave the peak at 135 MiB, against 125 MiB after as many uploads.

## The place in the queue

These options were weighed on paper.

- **No gate, and an order drawn by lot from the round and the bank's name.** Every node could work it out, so no ticket would be needed. But
  ordering pieces alone kept only 52% of the best rate, because a piece that waits unread still crosses the network.
- **Each node notes when it first heard from a bank.** On a large cluster a half-done upload keeps meeting new nodes, and would be last at each.
- **A ticket that a node signs**, for one bank and round. We chose this. It is signed with the node's certificate and not with its ack key, which
  a restart would void. A node checks it once for each upload, and then remembers it.

`begin` is the call that gives the placement, so the gate costs no round trip of its own unless it holds a bank for over 250 ms. A client may
leave `begin` out. Its pieces then go last, and a shut gate refuses them.

## Measuring a link

- **Time the first real piece.** While it waits unread, the socket's buffer takes it in, and a slow link then looks fast. And when all banks send
  at once, all look slow.
- **Remember the last round.** That says nothing in the first round, or about a bank that has never been let in.
- **A probe**, which we chose. A waiting bank sends padding, but only when the node asks for it (`Expect: 100-continue`), and a node times four
  at once. A bank that is too slow twice skips the gate. The probe runs beside the wait, so it delays nobody.

A busy node makes links look slow, and a bank can dawdle on purpose. So a gate lets by only two stragglers, and one more for every ten banks
that it has measured. A cheat can still take one of those places.

**A wrong guess.** At first only banks that waited at the gate were probed. But the gate paces itself by the size of an update, and a rush of
10 MB updates was through before any load showed: no probe was ever sent. Now a bank also sends one when a piece is first refused.

## Meters

Each node gives each bank four budgets: calls, new pieces, repeated pieces and downloads. They are separate so that a bank with a loop in its
software still gets its update in. A call over budget waits, and if it would wait over 4 s it is refused, after a pause of 1 s. A request that
fails through the cluster's fault costs only the call, so that an outage names nobody.

At first a bank could make 50 calls a second. The waits were fine, but five flooders tripled the nodes' processor time, from 200 to 613 s. A
profile suggested that much of it was the ledger confirming its leader for each read. At 20 calls a second it is 372 to 382 s.

The budgets were at first not renewed when a round began. They are sized for one round and refill over minutes, so an honest bank whose rounds
took a second was slowed to 8 s an upload after a dozen or so. No test ran that many quick rounds of a large model, and a profile of the client found it. A budget
is now full again the first time that it is used for a higher round. Going back to an older round renews nothing.

## What was measured

All on one machine of 32 cores, which other work held at a load average of up to 140, with the nodes' data in memory. Each run has two rounds.

**Five of 300 banks flood.** The cells are the other banks' p99 receipt wait in seconds, timed alternately.

| | no flood | flood |
| --- | --- | --- |
| `flood.toml`, 4424a8f before it was rebased | 0.10, 0.12; 0.08, 0.09 | 0.26, 0.15; 0.24, 0.11 |
| the same with no slow banks and all starting at once, 60c2705 | 3.46, 3.40; 3.91, 3.53; 4.13, 3.67 | 3.71, 3.87; 4.13, 3.86; 3.62, 4.07 |

Nobody was left out, and the status named the five and no others. In the first row we also read the logs: every node's named the same five.
In the second row the added wait rose from between 4.2 and 5.5 s to between 6.0 and 7.6 s. That round closes when the last bank is in, and the
flooders, which are slowed down, are the likely last ones. They cannot delay a round beyond its deadline.

**Overload.** We raised the speed of the `slow-disk` fault to 60 MB/s in a private build, and put all six nodes on it. 150 banks offered 100 MB
each in 45 s, which is 2.8 times what the disks take. Five needed 30 s on their links. With only 40 banks, the same cluster took 118 MB/s.

| one run each | receipted, MB/s | that ÷ the best | stragglers left out |
| --- | --- | --- | --- |
| declared links (6dbe3e5) | 107, 116 | 91, 98% | none |
| measured links (5d8ed10) | 113, 117 | 96, 99% | none |

Nine probes in that run found a straggler, among the five banks in two rounds. They put the time needed at 25 s, where it was 30.

**Where it fails.** With disks of 5 MB/s and updates of 10 MB, the gate lets everybody in, no receipt comes in the first 15 s, and only about
40 of 180 banks get in. All five stragglers were left out in both rounds, whether they declared their links or were measured. The gate's pace
assumes about 100 MB/s, and does not follow hardware that is ten times slower.

None of this has been run on separate machines, where a round trip and a saturated link make probes noisier.
