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

## Three sites on twelve nodes (commit dfc09839)

Plain TCP cost these machines 2.9 core-seconds a GB, so the round's bytes need 31 s of the 21.8 cores that the hosts left. The round's own floor is 150.7 s, and the download's bytes put the least added wait at about 0.7 s.
A site was silenced by dropping all its nodes' packets. Nobody was left out, and every sum was right.

| the leader's site | the round, s | added wait: typical; slowest 1% | target | receipt wait | between nodes; written; read |
| --- | --: | --: | --: | --: | --: |
| works | 156.7 | 3.3; 5.6 | 5 | 3.8; 15.0 | 1.23; 2.52; 0.31 |
| is silent from the peak | 156.4 | 4.3; 5.6 | 8 | 3.7; 13.2 | 1.25; 2.51; 0.38 |
| from the close | 161.0 | 6.8; 9.5 | 8 | 3.1; 16.5 | 1.24; 2.54; 0.40 |
| in the download | 159.1 | 4.9; 7.4 | 8 | 3.4; 15.1 | 1.31; 2.58; 0.46 |

This is the healthy round.

| seconds from the opening until | half | 90% | the last | long tail |
| --- | --: | --: | --: | --: |
| banks had the key | 54.0 | 106.5 | 119.8 | 13.3 |
| banks had sent their last byte | 60.9 | 117.1 | 141.3 | 24.2 |
| banks had a receipt | 65.7 | 119.7 | 143.8 | 24.1 |
| banks had the manifest | 150.9 | 151.3 | 152.0 | 0.7 |
| banks had the result | 154.0 | 155.4 | 156.7 | 1.3 |
| nodes had taken 95% of their bytes | 119.5 | 121.5 | 122.5 | 1.0 |
| nodes had written 95% of theirs | 121.5 | 123.5 | 124.5 | 1.0 |
| nodes had served 95% of the result | 154.5 | 155.0 | 155.0 | 0.0 |

| a bank's wait in seconds | typical | slowest 1% |
| --- | --: | --: |
| receipt | 3.8 | 15.0 |
| added | 3.3 | 5.6 |

| until 120 s | computing | its system calls | carrying packets | on disk | taken by the host | idle | banks queued for | GB in; out; written; read, in the round |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| node-1 | 11% | 6% | 28% | 2% | 4% | 50% | nothing | 11.1; 6.6; 12.5; 1.0 |
| node-2 | 11% | 5% | 26% | 2% | 5% | 52% | nothing | 11.1; 7.7; 12.5; 1.6 |
| node-3 | 12% | 6% | 23% | 1% | 19% | 39% | nothing | 6.7; 4.9; 7.5; 1.4 |
| node-4 | 11% | 5% | 29% | 2% | 2% | 51% | nothing | 14.0; 8.4; 15.8; 1.3 |
| node-5 | 12% | 6% | 27% | 2% | 6% | 46% | nothing | 9.6; 6.6; 10.7; 1.4 |
| node-6 | 9% | 4% | 25% | 1% | 12% | 49% | nothing | 10.0; 7.1; 11.0; 1.9 |
| node-7 | 10% | 5% | 28% | 2% | 7% | 48% | nothing | 14.2; 7.3; 15.9; 1.1 |
| node-8 | 7% | 5% | 19% | 1% | 31% | 38% | nothing | 5.5; 3.8; 6.1; 0.7 |
| node-9 | 9% | 5% | 24% | 2% | 17% | 43% | nothing | 11.0; 7.8; 12.2; 2.2 |
| node-10 | 11% | 5% | 29% | 2% | 3% | 50% | nothing | 12.6; 7.1; 14.2; 1.1 |
| node-11 | 10% | 5% | 30% | 2% | 2% | 52% | nothing | 15.4; 9.0; 17.2; 2.1 |
| node-12 | 9% | 5% | 27% | 1% | 10% | 48% | nothing | 9.7; 7.6; 10.9; 2.3 |

290 banks were in, and 0 left out. For each byte uploaded, 1.23 went between nodes, 2.52 were written and 0.31 read. The nodes spent 9.2 core-seconds on a GB.

**The machines mostly waited,** for banks to arrive. Shares followed their speed: the one that lost 31% to its host took a third of the bytes of the one that lost 2%.

- *The added wait is the download.* Even the quickest tenth of the banks needed 1.9 s for it, where their links allow 0.7 s.
- *The slowest receipts were the stragglers',* whose links stood idle for a tenth of the time. They need 125 s, and took 135 to 142 s.
- *At the close,* the silent site was marked after 1.9 s, and the signers then waited 1.7 s more for its witnesses.

## The hard cases (commit d5b86c8c)

**10,000 banks on 15 nodes collapsed.** The first round published after 324 s with 9,094 banks of 9,670, and the run was ended there. After 60 s the nodes were 85% busy, mostly with pieces.
After 220 s, some took only 10 to 25 MB/s with no idle time. Handshakes then took 18% of their own time, collecting garbage 13%, and answering probes of health 11%.
The saturated leader answered slowly, so nodes refused banks as `unavailable`, and thousands of waiting banks called again on new connections. One node refused 14,120 calls for the manifest.

**A billion parameters** closed after 156 s, where the links allow about 131 s. The nodes were 10 to 40% idle at the peak, and 60% in the last 30 s, so the banks did not keep their links full.
That run has no report, because its generators had 16 GB each and ran out of memory in the download.
