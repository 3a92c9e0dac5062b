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
| When does it stop? | 10 s after the last queue, and after the meter has fallen below 50%. A pause between rounds counts as 2 s | The help takes away part of the load. With one threshold the node would stop asking as soon as it worked |
| When does it never ask? | While it pushes third copies, while the banks' shared link is full, for a slow disk, for updates under 3 MiB, and after the deadline | The bank would need three copies in the first case. A small update would save less than the handshakes with more nodes cost (*estimated*) |
| Which banks agree? | Those whose link has shown that it can carry the whole update twice in a quarter of the deadline, and in 40 s. The rest must also arrive twice by the deadline, at the upload's rate so far | A quarter is where the door draws the line for stragglers. The bank judges each piece anew, so it can always finish singly in half of the time that is left |
| How does a bank know its link? | All the requests that began after some moment and have ended did cross it in that time. The best such rate counts | It is a true lower bound, however long the nodes keep other requests waiting |
| Whose word counts? | That of two nodes | One lying node could otherwise make a straggler late |
| What about the first pieces? | They go once. If the door says that it will ask, they are two in place of four, and the bank waits for both answers | In `compact` the first run would otherwise take a third of the update with it. Banks sent 1.40 times their update at first, and 1.6 to 1.7 times with these two changes |
| What if one replica fails or is late? | The bank asks the other for new acks, as it does when it resumes | That node then copies the piece, with all that it knows of late copies, stand-ins and zones. The bank needs none of that |
| How many requests are under way? | A piece that goes twice takes two places in the window | Each copy holds a node's buffer while it arrives. Both are sent from the same memory |

We considered keeping the first replica in charge, by having it ask the second for its ack. That costs a third request for each piece, and the bank's slow link would look like a slow node.

## On separate machines

These are six two-core machines, to which all 300 banks of 200 MB came at once. Each row is one run on the same machines.

| | MB/s | the banks sent | between nodes; read | nodes' core-s a GB |
| --- | --: | --: | --: | --: |
| c092c165 | 287 | | at most 2.02; 1.94 | 13.2 |
| the first version of this design | 349 | 1.22 | 1.13; 1.38 | 10.9 |
| without it, and with [the door's window](window.md) | 378 | 1.10 | 1.17; 0.94 | 9.4 |
| with both, commit 69c2f524 | **404** | 1.82 | 0.44; 0.31 | 8.8 |

**That is 1.41 times c092c165, and the aim of twice is missed.** The hosts took more time in the last run's first 50 s, after which it ran at about 480 MB/s. A later pair gave 410 MB/s for commit 8051bc88 and 261 for c092c165, which is 1.57 times. That commit also lets the cache borrow for uploads of up to 40 s, and has a later window, so the last two rows differ by more than this design.
Harrowgate itself then met its target on those machines, with an added wait of 3.7 s, and of 5.2 s with a node killed. Its banks sent 355 MB each, on average, for an update of 200.

The nodes' outgoing bytes fell from 82 GB to 32, but carrying packets still took 35% of the machines' time. It is the incoming bytes that are dear there, and two disks need two of those whoever sends them.
The hosts took 18%, and 15% was idle behind shut doors. Of the node's own 29%, system calls were 18%, copying 14%, decrypting 12%, BLAKE3 11%, the sum and the fingerprint 8%, answering the sampler 4% and encrypting 3%.

## Against c092c165 on one machine

That commit and 98be087b ran alternately, three times each, on 32 virtual cores with no other work. The three workloads ran side by side on one disk, as in [the earlier entry](half-a-byte.md#the-measurement), and every sum was checked.
This host was slower than that day's: c092c165 needed 16 core-seconds for a GB, and not 9. The later commit has other changes too, such as smaller downloads and the door's window.

| | c092c165 | 98be087b | ratio of the medians | aim |
| --- | --- | --- | --: | --: |
| `node-standard`: the nodes' core-s/GB | 15.96, 15.56, 15.81 | 9.26, 11.77, 8.36 | **0.59** | 0.5 |
| the banks' core-s/GB, with their encryption | 15.5, 12.8, 12.8 | 11.3, 12.0, 10.0 | 0.89 | |
| what the banks sent, in updates | 1.01 | 1.71, 1.63, 1.76 | | |
| GB read for a GB | 1.45, 1.44, 1.37 | 0.29, 0.44, 0.31 | | 0.3 GB |
| MB resident | 781, 803, 820 | 1,029, 1,037, 998 | | |
| `node-compact`: the nodes' core-s/GB | 16.89, 16.53, 16.46 | 10.63, 13.15, 9.83 | **0.64** | 0.5 |
| the banks' core-s/GB, with their encryption | 33.3, 30.2, 28.2 | 29.9, 31.5, 25.5 | 0.99 | |
| what the banks sent, in updates | 1.01 | 1.83, 1.87, 1.80 | | |
| `steady`: the nodes' core-s | 45.6, 39.8, 36.9 | 31.3, 36.4, 27.6 | **0.79** | 0.55 |
| the rest of that run, which is mostly the banks | 57.5, 48.1, 46.8 | 46.0, 50.2, 42.2 | 0.96 | |
| what the banks sent, in updates | 1.00 | 1.00 | | |

**All three aims are missed.** The first two ratios were 0.69 and 0.82 before. The third was 0.69, and single pairs here gave 0.69 to 0.91, so we cannot tell whether it has risen.
The banks' processor time does not show what the second copy costs them, since encryption is most of it. What they pay is traffic.

`steady` is a quiet cluster, so it never asks, and this design gains it nothing. Its profile is flat. The scheduler and Go's monitor take 13%, the ledger about a tenth, copying and the first touch of memory 8%, the cipher 6% and handshakes 5%.

## This design by itself

Nodes and banks shared four cores of a busy machine, and each figure is one run. The first two rows compare with commit c4827ed2, and the others with the same code, made never to ask.

| workload | nodes' core-s: without; with | MB/s: without; with | the banks sent |
| --- | --: | --: | --: |
| `standard`, 30 banks on 50 MB/s, three nodes of half a core | 53.2; 37.8 | 155; 219 | 1.76 |
| `compact`, 48 banks, links of 5 MB/s between three nodes | 21.9; 11.0 | 15; 30 | 1.69 |
| half of `standard`, 24 banks, five nodes of which one is paused | 25.7; 20.3 | 133; 152 | 1.60 |
| `compact`, 240 banks, six nodes in two groups | 28.2, 21.4, 22.4; 26.5, 24.5, 27.7 | 349, 455, 439; 356, 361, 326 | 1.6 to 1.7 |

The last row shows no gain. Its banks worked harder on the same cores, and in the profiles of its third pair the same hashing took a third longer. Measured against that fixed work, the nodes saved 8%.
**`compact` gains least** because taking and copying pieces is only a third of its cost. The rest is for each bank's handshakes, entry, witnesses and download, and for the scheduler.

## Wrong guesses

- We first took an upload's mean rate for that of its link. On the separate machines a hundred uploads were under way and each took 47 s, so the banks stopped helping just when they were needed.
- A bank that had once been refused as `overloaded` sent no more pieces twice, since it would not leave a slow replica. But such a bank does not leave a slow first replica either, and that run had 5,752 of those refusals.
- The estimate had been that a third fewer bytes on the links would save a third of their cost. Their part of the machines' time fell only from about 37% to 35%, at a rate that was 7% higher.
- The copy out of TLS goes to an address that is not a multiple of 16, which keeps Go from using the processor's string instructions. To align it gained nothing in a small benchmark on an AMD processor: 104 ms a GB against 98 to 102. We had no Intel processor to try.
- No byte is hashed twice on its way in. Only a piece that has left the cache is hashed again.
