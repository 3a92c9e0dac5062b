# Where the time goes

## The question

In the brief's own round, what do six two-core nodes spend their time on, how far is that from the least that the hardware needs, and why are the last ones last?
One machine cannot say: there the nodes share one disk and their cores, and none is slower than another.
The smallest cluster that answers it has six nodes, and eight generators of four cores, which hold the 60 GB of ciphertexts.

## The method

Each node's machine runs `benchmarks/where_time_goes/sample.py`, which notes the kernel's counters twice a second. `table.py`, beside it, joins those with the generators' records.
The round is Harrowgate at full size: 300 banks of 200 MB arrive over 120 s, the deadline is 150 s, ten stragglers can finish, and ten cannot.

The machines are virtual and shared, and differ from one loan to the next. Their network is a tunnel that runs on the node's own two cores, which the tables call carrying packets.
The sampling itself costs a node about 3% of its processor time.

**The limit** has two parts.

- *The round's own floor* is 150.7 s: the deadline, since ten banks never finish, and 0.7 s for 34 MB on a bank's link. The added wait is the time beyond it.
- *The hardware's floor* is the time that the six machines need for the round's bytes. Each byte comes in once, and goes from one node to another 1.1 times, for the second copy and the sums.
  Each bank downloads 34 MB. Plain TCP between these machines, measured just before the round, cost 2.0 core-seconds for a GB in or out.
  The cipher, the hashes, the sum and the writes need 1.7 core-seconds for a GB of updates, from timings of each pass by itself.
  That makes 507 core-seconds on the 10.8 cores that the hosts left, or **47 s**. The disks wrote 1.3 to 3.3 GB/s each, and would need under 20 s.
  The result's 10 GB need 1.9 s of those, and cannot begin before the close. So **the least added wait on these machines is about 1.2 s**.

## Before the third copy was pushed (commit 99198333)

One healthy round took **209.2 s**, against a floor of 151.9 s.

| seconds from the opening until | half | 90% | the last | long tail |
| --- | --: | --: | --: | --: |
| banks had the key | 62.4 | 115.5 | 130.0 | 14.5 |
| banks had sent their last byte | 76.8 | 125.6 | 202.7 | 77.1 |
| banks had a receipt | 83.4 | 129.4 | 203.3 | 73.8 |
| banks had the manifest | 203.9 | 204.3 | 205.4 | 1.2 |
| banks had the result | 207.1 | 208.5 | 209.2 | 0.7 |
| nodes had taken 95% of their bytes | 128.6 | 129.1 | 129.1 | 0.0 |
| nodes had written 95% of theirs | 129.6 | 130.1 | 130.1 | 0.0 |
| nodes had served 95% of the result | 208.1 | 208.1 | 208.1 | 0.0 |

| a bank's wait in seconds | typical | slowest 1% |
| --- | --: | --: |
| receipt | 10.1 | 42.7 |
| added | 56.4 | 58.4 |

| until 129 s | computing | its system calls | carrying packets | on disk | taken by the host | idle | banks queued for | GB in; out; written; read, in the round |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| node-1 | 19% | 10% | 40% | 2% | 13% | 17% | processor 42% | 27.6; 23.7; 28.9; 19.8 |
| node-2 | 19% | 9% | 39% | 2% | 13% | 18% | processor 25% | 27.5; 20.4; 28.9; 17.6 |
| node-3 | 19% | 10% | 39% | 2% | 13% | 17% | processor 62% | 27.5; 20.6; 28.8; 17.0 |
| node-4 | 20% | 10% | 40% | 2% | 16% | 13% | link 2%, memory 1%, processor 75% | 27.4; 20.3; 28.7; 15.4 |
| node-5 | 20% | 11% | 40% | 2% | 17% | 10% | memory 4%, processor 89% | 27.4; 18.5; 28.7; 13.5 |
| node-6 | 17% | 9% | 38% | 2% | 11% | 23% | link 5%, memory 2%, processor 61% | 28.0; 19.9; 29.1; 15.4 |

300 banks were in, and 0 left out. For each byte uploaded, 1.75 went between nodes, 2.88 were written and 1.64 read. The nodes spent 8.8 core-seconds on a GB.

The node's "computing" and its system calls are its own processor time. "On disk" is time in which a core had nothing to do but wait for the disk.

**The machines were busy.** Until 90% of the banks had a receipt, they were idle for a sixth of the time, and their doors held banks back for want of processor time.
They took 129 s for bytes that need 47 s. Carrying packets cost more than the node itself, so a byte between nodes is the dearest thing here, and 1.75 were sent where 1.1 would do.
Of the node's own time, the cipher took 20%, system calls 19%, BLAKE3 12% and copying 8%. The disks hardly mattered.

**Why the last ones were last.**

- *The whole long tail was waiting for others.* The close was put off by 53 s, for the ten banks that could never have finished by the deadline. The nodes stood idle, and 290 banks waited.
- *The slowest receipts stood at the door,* for up to 53 s, while banks that came later went in.
- *The last readers* shared the links with 299 others: the download took 5.3 s, against 1.9 s. During it, the ledger's leader was late by over a second.
- No one machine was last. All six had equal shares and finished together, at the pace of node-5, whose door was shut for 89% of the time, against 25% at node-2.

Six slower machines, where plain TCP cost 2.2 to 2.7 core-seconds a GB, took 226.9 s for the same round, and 216.2 s with a node killed for 60 s at the peak. Their slowest 1% of receipts waited 138 and 128 s.
The nodes' samples of those two rounds were lost, because they could not be fetched, probably for their size, and the machines had been given back before we noticed.

**So the order of work is:** the rule for putting off a close, the bytes between nodes, the reading back, a fair door, shares by speed, and the download.

## After the third copy was pushed (commit 43a2d28a)

That commit also has stand-ins, shares by speed, the new rule for putting off a close, and the larger cache. These were slower machines, where plain TCP cost 2.7 core-seconds a GB, so the hardware's floor was 61 to 63 s.
The samples were lost when our own machine was shut down, so only these totals are left.

| | the round, s | added wait: typical; slowest 1% | receipt wait | between nodes; written; read | nodes' core-seconds a GB |
| --- | --: | --: | --: | --: | --: |
| healthy | 157.3 | 4.1; 6.3 | 13.7; 47 | 1.19; 2.40; 0.16 | 9.2 |
| the busiest node killed for 60 s | 192.9 | slowest 42 | 37; 74 | 1.32; 2.54; 0.34 | 11.0 |
| all 300 banks at once | 171.4, at 369 MB/s | | | 1.32; 2.53; 0.35 | 10.2 |
| the same at c092c165, on those machines | 222.6, at 280 MB/s | | | 1.96; 3.10; 2.22 | 12.8 |

The machines spent 19% of their time computing, 12% in the node's system calls, 37% carrying packets and 2% on disk. The hosts took 16%, and 14% was idle. Copying was 21% of the node's own time, system calls 20%, and the cipher 15%.
The healthy round's added wait was all in the download. With a kill, five nodes could not keep up, and the close was put off for their queue.

## The questions for more machines

Each target of the design needs nodes with cores, disks and links of their own, and gets the smallest cluster that it names.

| question | machines |
| --- | --- |
| What does a silent site cost a busy round, at the peak, at the close and in the download? If twelve nodes pass, do nine? | 12 nodes in three sites, and 8 generators of 4 cores |
| Do 15 nodes carry 10,000 banks, and what grows with the number of banks? | 15 nodes, and 14 generators, which hold 160 GB |
| Where does a round of a billion parameters wait, now that shares follow speed? | 12 nodes, and generators that hold 64 GB |
