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

## 10,000 banks, after the collapse was mended

Each row is one round on other machines. Its limit is counted as above, from what plain TCP cost on those machines.

| commit | what had changed | TCP, core-s a GB | limit, s | published, s | banks in | added wait, slowest 1% | nodes' core-s a GB |
| --- | --- | --: | --: | --: | --: | --: | --: |
| d5b86c8c | | 2.9 | | 324 | 9,094 | | |
| 6657f224 | a confirmation no longer lists its whole group; waiting banks back off | 3.9 | 103 | 326 | 9,114 | 219.5 | 22.0 |
| a848992b | a bank of a crowd expects slow answers, and abandons no handshake | 3.2 | 87 | 229 | 10,000 | 104.0 | 11.5 |

The second run had 173,772 unfinished handshakes, and the third under 5,000. This is the third. Its target is 35 s.

| seconds from the opening until | half | 90% | the last | long tail |
| --- | --: | --: | --: | --: |
| banks had the key | 87.8 | 163.5 | 222.6 | 59.1 |
| banks had sent their last byte | 117.9 | 194.9 | 223.6 | 28.7 |
| banks had a receipt | 120.3 | 198.8 | 226.5 | 27.7 |
| banks had the manifest | 232.4 | 235.0 | 251.2 | 16.2 |
| banks had the result | 249.7 | 252.3 | 260.8 | 8.6 |
| nodes had taken 95% of their bytes | 207.9 | 208.9 | 209.9 | 1.0 |
| nodes had written 95% of theirs | 208.4 | 210.4 | 210.9 | 0.5 |
| nodes had served 95% of the result | 250.4 | 252.4 | 253.4 | 1.0 |

| a bank's wait in seconds | typical | slowest 1% |
| --- | --: | --: |
| receipt | 43.5 | 142.5 |
| added | 99.5 | 104.0 |

| until 199 s | computing | its system calls | carrying packets | on disk | taken by the host | idle | banks queued for | GB in; out; written; read, in the round |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| node-1 | 21% | 9% | 37% | 2% | 6% | 24% | processor 94% | 17.0; 17.4; 18.4; 2.1 |
| node-2 | 20% | 10% | 39% | 2% | 9% | 21% | memory 12%, processor 83% | 24.8; 24.8; 26.1; 3.2 |
| node-3 | 16% | 9% | 24% | 2% | 29% | 20% | link 6%, processor 83% | 18.2; 16.9; 19.5; 1.1 |
| node-4 | 20% | 10% | 37% | 2% | 9% | 22% | processor 93% | 20.7; 19.2; 22.5; 2.1 |
| node-5 | 19% | 9% | 37% | 2% | 7% | 27% | processor 83% | 20.6; 21.1; 22.1; 2.8 |
| node-6 | 14% | 7% | 32% | 2% | 12% | 32% | link 2%, processor 72% | 23.7; 20.3; 25.3; 1.6 |
| node-7 | 17% | 9% | 41% | 2% | 11% | 21% | processor 92% | 27.9; 22.0; 30.0; 1.8 |
| node-8 | 17% | 8% | 41% | 2% | 9% | 23% | link 1%, processor 89% | 30.4; 24.4; 33.0; 2.9 |
| node-9 | 14% | 7% | 30% | 2% | 10% | 37% | link 1%, processor 67% | 20.3; 18.9; 21.9; 1.7 |
| node-10 | 14% | 7% | 24% | 2% | 20% | 33% | link 3%, processor 76% | 14.8; 16.1; 15.6; 2.1 |
| node-11 | 18% | 8% | 36% | 2% | 6% | 29% | processor 94% | 20.4; 21.8; 21.8; 2.6 |
| node-12 | 16% | 8% | 39% | 2% | 9% | 25% | link 1%, processor 93% | 34.1; 23.0; 36.9; 2.0 |
| node-13 | 17% | 8% | 39% | 2% | 8% | 27% | link 1%, processor 94% | 26.3; 22.9; 28.1; 2.0 |
| node-14 | 18% | 9% | 41% | 2% | 11% | 21% | processor 94% | 26.9; 22.3; 28.8; 2.6 |
| node-15 | 17% | 9% | 40% | 2% | 11% | 21% | link 1%, memory 10%, processor 84% | 34.2; 24.6; 36.5; 2.3 |

10000 banks were in, and 0 left out. For each byte uploaded, 1.13 went between nodes, 2.29 were written and 0.20 read. The nodes spent 11.5 core-seconds on a GB.

**The machines were busy carrying packets.** The last banks were last because they queued at the doors, for 12 s typically and 95 s in the slowest 1%. The download of 100 GB then took 20 s.

We took the idle quarter behind shut doors for a door that is too careful, and that was probably wrong. A flood of plain TCP also leaves such machines 12 to 45% idle, at about 200 MB/s each way,
and on six nodes a door with four times the bytes under way was slower (below). We did not try that door with 10,000 banks.

## Six nodes again (commit a2631b48)

Plain TCP cost these machines 2.9 core-seconds a GB, and their hosts took a sixth of their time. The limit is 70 s. First all 300 banks began at once, to measure what the six can carry. Each row is one run, in this order.

| | published, s | MB/s | between nodes; written; read | nodes' core-s a GB | most resident, GB |
| --- | --: | --: | --: | --: | --: |
| a2631b48 | 140.1 | 433 | 1.20; 2.36; 0.41 | 8.7 | 3.6 |
| the same with [four times the bytes under way](trials/more-bytes-under-way.patch) | 157.2 | 383 | 1.29; 2.41; 1.07 | 10.3 | 2.5 |
| c092c165 | 226.8 | 266 | 1.96; 3.09; 2.16 | 14.0 | 0.9 |

So the six carry **1.63 times** what they did, where the aim was twice, and take twice the limit's time. They use the memory that is free for pieces that wait.

Then Harrowgate ran for two rounds. The healthy one took **182.8 s**, which is worse than the 157.3 s of commit 43a2d28a on other machines.

| seconds from the opening until | half | 90% | the last | long tail |
| --- | --: | --: | --: | --: |
| banks had the key | 67.7 | 132.3 | 168.6 | 36.3 |
| banks had sent their last byte | 86.4 | 157.4 | 174.5 | 17.1 |
| banks had a receipt | 89.1 | 165.0 | 176.1 | 11.1 |
| banks had the manifest | 176.4 | 176.6 | 176.8 | 0.2 |
| banks had the result | 182.4 | 182.7 | 182.8 | 0.1 |
| nodes had taken 95% of their bytes | 156.4 | 160.9 | 160.9 | 0.0 |
| nodes had written 95% of theirs | 158.4 | 163.4 | 163.4 | 0.0 |
| nodes had served 95% of the result | 182.4 | 182.4 | 182.4 | 0.0 |

| a bank's wait in seconds | typical | slowest 1% |
| --- | --: | --: |
| receipt | 24.1 | 68.4 |
| added | 31.7 | 32.1 |

| until 165 s | computing | its system calls | carrying packets | on disk | taken by the host | idle | banks queued for | GB in; out; written; read, in the round |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| node-1 | 21% | 11% | 38% | 2% | 14% | 14% | memory 24%, processor 63% | 20.3; 15.5; 22.3; 4.9 |
| node-2 | 20% | 11% | 36% | 3% | 14% | 17% | processor 54% | 22.9; 16.4; 25.6; 8.1 |
| node-3 | 19% | 10% | 32% | 3% | 15% | 20% | link 2%, processor 53% | 22.0; 15.4; 24.8; 7.7 |
| node-4 | 21% | 11% | 35% | 3% | 13% | 19% | link 3%, memory 6%, processor 55% | 18.1; 14.8; 20.1; 4.6 |
| node-5 | 20% | 10% | 34% | 3% | 22% | 10% | memory 47%, processor 47% | 26.8; 12.0; 29.8; 6.7 |
| node-6 | 18% | 10% | 33% | 3% | 22% | 14% | memory 58%, processor 34% | 24.5; 12.3; 26.3; 6.8 |

290 banks were in, and 0 left out. For each byte uploaded, 1.29 went between nodes, 2.56 were written and 0.67 read. The nodes spent 11.3 core-seconds on a GB.

With the busiest node killed for 60 s, the second round took 170.7 s, with an added wait of 19.7 s and nobody left out. It spent 9.6 core-seconds a GB, and sent 1.17 bytes between nodes and wrote 2.39 for each uploaded.

**The machines were busy, and the last banks waited at the door.** The banks offer 480 MB/s, and these six carry 433 at best, so a queue builds and the close is put off for it.
The first round was worse than the one with a kill. It began with equal shares, and the two nodes that lost most to their hosts took the most bytes, and ran short of memory.
Shares now move at most three times in a round, which may be too seldom for a first one. We did not separate that from the difference between machines.
The download took 6.0 s for nearly every bank. Taking turns has made it even, and no quicker.

## A billion parameters on twelve nodes (commit 17798ccf)

These machines were very unequal: plain TCP cost them 2.4 to 7.9 core-seconds a GB. The bytes need about 50 s, and the round's own floor is 170 s, since a bank's link needs 41 s up and 39 s down.
The healthy round took **263.9 s**, and one with a kill 270.4 s. An earlier commit had closed after 156 s on other machines (above), so we cannot say how much is the code's.

| seconds from the opening until | half | 90% | the last | long tail |
| --- | --: | --: | --: | --: |
| banks had the key | 59.6 | 88.7 | 90.4 | 1.7 |
| banks had sent their last byte | 145.8 | 212.4 | 217.2 | 4.8 |
| banks had a receipt | 157.4 | 215.6 | 222.0 | 6.4 |
| banks had the manifest | 224.8 | 224.8 | 224.8 | 0.0 |
| banks had the result | 263.7 | 263.8 | 263.9 | 0.0 |
| nodes had taken 95% of their bytes | 205.1 | 209.6 | 209.6 | 0.0 |
| nodes had written 95% of theirs | 210.6 | 212.1 | 212.1 | 0.0 |
| nodes had served 95% of the result | 262.1 | 262.1 | 263.1 | 1.0 |

| a bank's wait in seconds | typical | slowest 1% |
| --- | --: | --: |
| receipt | 61.2 | 92.7 |
| added | 93.8 | 93.9 |

| until 216 s | computing | its system calls | carrying packets | on disk | taken by the host | idle | banks queued for | GB in; out; written; read, in the round |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| node-1 | 15% | 6% | 27% | 3% | 6% | 43% | link 4%, memory 5%, processor 6% | 17.3; 23.0; 19.4; 28.2 |
| node-2 | 14% | 6% | 24% | 2% | 9% | 45% | nothing | 16.7; 25.0; 19.4; 26.9 |
| node-3 | 15% | 8% | 20% | 1% | 40% | 16% | processor 1% | 21.3; 12.3; 22.1; 13.0 |
| node-4 | 15% | 7% | 28% | 2% | 6% | 42% | nothing | 16.8; 23.1; 19.4; 26.6 |
| node-5 | 15% | 7% | 27% | 2% | 7% | 42% | nothing | 17.7; 16.9; 19.4; 17.5 |
| node-6 | 11% | 5% | 22% | 2% | 12% | 47% | nothing | 16.7; 24.6; 19.3; 26.6 |
| node-7 | 13% | 7% | 26% | 2% | 17% | 36% | processor 1% | 17.8; 20.2; 19.4; 22.0 |
| node-8 | 12% | 8% | 14% | 1% | 46% | 19% | memory 14% | 18.8; 13.5; 19.4; 14.5 |
| node-9 | 11% | 6% | 24% | 1% | 20% | 38% | nothing | 7.8; 4.0; 7.6; 2.4 |
| node-10 | 12% | 7% | 22% | 2% | 26% | 32% | processor 2% | 17.4; 21.5; 19.3; 21.8 |
| node-11 | 14% | 7% | 29% | 2% | 7% | 41% | link 1%, memory 1%, processor 3% | 17.2; 22.8; 19.3; 26.7 |
| node-12 | 16% | 8% | 32% | 2% | 23% | 20% | nothing | 30.4; 9.3; 30.8; 8.4 |

32 banks were in, and 0 left out. For each byte uploaded, 2.26 went between nodes, 3.54 were written and 3.54 read. The nodes spent 19.8 core-seconds on a GB.

**The machines mostly waited,** and no bank queued at a door. But an upload that its link allows in 41 s typically took 92 s. Every bank's update has pieces for the two nodes that lost 40 and 46% to their hosts,
and those took as many bytes as the others, so they are the likely cause. Each byte was also read back 3.5 times, and 2.3 went between nodes, so shards that move are dear with a model of this size. With the kill, a bank typically waited 32 s more for its third copy.

## What stood in the way then

- **The bytes on the links.** An uploaded byte crosses a node's link 3.4 times, and carrying it takes over a third of these machines' time. The node's own work takes less than a third.
  Only fewer bytes can double c092c165 here, such as a bank that sends to both replicas itself, which doubles its own upload.
- **The download** needs about 6 s on six nodes, against about 2 s for its bytes. That leaves 2 s of the target of 8 s.
- **The first round knows no speeds.** Nodes could measure theirs before it.
- **With a very large model, the slowest node still sets every bank's pace,** and moving a shard means reading and sending all its pieces.

The third and fourth of those were right. The first was half right, and the second was wrong: the nodes were full during the download, so only [fewer bytes](one-mask.md) could shorten it.

## Harrowgate meets its target (commit 69c2f524)

This commit has [banks that send the second copy](sending-twice.md), [the door's window](window.md), [one mask](one-mask.md), and speeds that are known before the first round.
Plain TCP cost these six machines 3.1 core-seconds a GB, and ten generators played the banks. The round's bytes need 63 s of the 10.7 cores that the hosts left. The download's 4.3 GB put the least added wait at about 1.3 s.
That limit counts a byte out as dear as a byte in, and the last idle tenth as usable, so it is too low.

The first round, with no fault, took **154.1 s**, against its own floor of 150.3 s.

| seconds from the opening until | half | 90% | the last | long tail |
| --- | --: | --: | --: | --: |
| banks had the key | 59.8 | 108.0 | 119.4 | 11.4 |
| banks had sent their last byte | 72.9 | 120.8 | 129.6 | 8.8 |
| banks had a receipt | 76.9 | 123.2 | 130.4 | 7.3 |
| banks had the manifest | 150.6 | 150.8 | 151.1 | 0.3 |
| banks had the result | 153.8 | 154.0 | 154.1 | 0.1 |
| nodes had taken 95% of their bytes | 120.6 | 121.1 | 121.1 | 0.0 |
| nodes had written 95% of theirs | 121.6 | 122.1 | 122.1 | 0.0 |
| nodes had served 95% of the result | 154.1 | 154.1 | 154.1 | 0.0 |

| a bank's wait in seconds | typical | slowest 1% |
| --- | --: | --: |
| receipt | 10.7 | 29.2 |
| added | 3.5 | 3.7 |

| until 123 s | computing | its system calls | carrying packets | on disk | taken by the host | idle | banks queued for | GB in; out; written; read, in the round |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| node-1 | 19% | 9% | 38% | 3% | 13% | 18% | processor 55% | 19.6; 3.5; 21.2; 2.0 |
| node-2 | 17% | 9% | 28% | 3% | 21% | 22% | link 2%, processor 53% | 13.0; 3.1; 14.0; 1.5 |
| node-3 | 20% | 9% | 38% | 3% | 10% | 19% | memory 4%, processor 63% | 20.9; 4.7; 22.3; 3.0 |
| node-4 | 20% | 9% | 39% | 4% | 7% | 22% | memory 1%, processor 67% | 29.9; 6.4; 32.0; 3.9 |
| node-5 | 20% | 9% | 32% | 5% | 14% | 20% | memory 2%, processor 67% | 21.6; 3.8; 23.1; 2.0 |
| node-6 | 18% | 9% | 38% | 5% | 7% | 23% | processor 57% | 24.9; 5.4; 26.7; 3.5 |

290 banks were in, and 0 left out. For each byte uploaded, the banks sent 1.85, 0.39 went between nodes, 2.40 were written and 0.27 read. The nodes spent 8.1 core-seconds on a GB.

With the busiest node killed for 60 s, the second round took 155.9 s and added 5.2 s. Nobody was left out, but the last receipt came at 150.2 s, so there was no slack.

**The machines were busy until the last bank had come,** for 123 s where the limit is 63 s. A fifth of their time was idle, and the hosts took an eighth.

- *The added wait is the download,* at 3.1 s, which is 2.6 times its limit. The nodes sent as fast as their tunnels allow.
- *The slowest receipts stood at the door* during the peaks of arrivals. The last banks to finish were the stragglers, whose links need 125 s, and who took 127 to 130 s.
- *The cost has partly moved to the banks,* which sent 358 MB each for an update of 200.

Then all 300 banks began at once, to measure what the six can carry. Each row is one run on those machines, in this order, with Harrowgate after the fourth.

| commit | what it has | MB/s | the banks sent | between nodes; written; read | nodes' core-s a GB |
| --- | --- | --: | --: | --: | --: |
| a first version | banks send twice, but gave up under load | 349 | 1.22 | 1.13; 2.48; 1.38 | 10.9 |
| another | a first window, and no second copies | 378 | 1.10 | 1.17; 2.43; 0.94 | 9.4 |
| c092c165 | | 287 | 1.01 | 2.02; 3.16; 1.94 | 13.2 |
| 69c2f524 | both, mended | 404 | 1.82 | 0.44; 2.39; 0.31 | 8.8 |
| 8051bc88 | a wider window at the start, since undone | 410 | 1.68 | 0.59; 2.40; 0.59 | 9.1 |
| c092c165 | | 261 | 1.06 | 1.96; 3.17; 2.12 | 14.0 |

The two pairs give **1.41 and 1.57 times c092c165**, where the aim was twice. Commit a2631b48 had 1.63 on other machines, so the ratio depends on the machines by more than these changes gained.
Two disks need every byte to enter two machines, and carrying it in takes a third of their time. Decrypting, hashing and adding it take most of another third.

## Three sites again (commit 2a012cfa)

The hosts took a sixth of these twelve machines' time, and over half of one's. The round's bytes need 34 s. Nobody was left out.

| the leader's site | added wait: typical; slowest 1% | target | receipt wait | the banks sent; between nodes; written; read |
| --- | --: | --: | --: | --: |
| works | 3.4; **6.2** | 5 | 6.2; 15.3 | 1.46; 0.82; 2.50; 0.34 |
| is silent from the peak | 3.9; 4.9 | 8 | 7.3; 19.5 | 1.69; 0.57; 2.46; 0.39 |
| from the close | 4.8; 6.7 | 8 | 6.0; 9.9 | 1.70; 0.55; 2.53; 0.38 |
| in the download | 2.8; 7.1 | 8 | 6.0; 9.6 | 1.59; 0.68; 2.52; 0.42 |

In the healthy round the manifest came 1.4 s after the close for a typical bank, and 3 s for the last. One generator's downloads took 4.1 s typically, and the others' 1.4 to 2.8 s. So the miss is partly that machine's.
The nodes were a third idle, and banks still sent half of their pieces twice, which bought nothing in that round. A typical upload took 6.1 s on a link that needs 4 s. Nine nodes were not tried, since twelve did not pass.

## 10,000 banks for three rounds (commit c4827ed2)

This was before the changes above. Plain TCP cost 2.7 core-seconds a GB, and the bytes need 71 to 78 s.

| round | published, s | left out | added wait, slowest 1% | target | nodes' core-s a GB |
| --- | --: | --: | --: | --: | --: |
| the first, which downloads the whole average | 226 | 0 | 108 | 35 | 12.8 |
| the second | 265 | 0 | 147 | 20 | 14.0 |
| the leader's site is lost at the peak | 314 | **1,498** | 191 | 35 | 17.2 |

Each node must receive 23 GB, and took 110 to 180 MB/s, where plain TCP gives 200. Ten nodes took about 33 banks a second, and a close is put off by one more deadline at most, so the third round left banks out.
Two generators that lost over 60% to their hosts had nearly all of the last 200 manifests. In the second round, one slow node held its group 40 s longer than half of the others, since groups are fixed at the opening.

## A billion parameters again

| commit | round | published, s | added wait: typical; slowest 1% | between nodes; written; read |
| --- | --- | --: | --: | --: |
| shortly before 3d2272d1 | no fault | 203 | 72; 109 | 1.82; 3.25; 2.78 |
| | a node killed | 174 | 44; 45 | 1.65; 3.01; 2.69 |
| ad2d0d03 | no fault | 167 | no report | about 1.4; 2.7; 1.7 |
| b8e30f59, on the same machines | no fault | 173 | 42; 57 | 1.31; 2.74; 1.79 |
| | a node killed | 174 | 43; 49 | 1.37; 2.80; 2.14 |

The ideal close is at 131 s. In the first run two nodes lost half of their time to their hosts, and so did a generator, whose banks are the slowest 1% of the first round. [Shards that moved late](large-rounds.md) were the avoidable part.
The second run ended before its second round, because a generator that also ran a real bank ran out of memory. Its bytes are from the nodes' samples. The third therefore had no real banks.
Plain TCP cost those machines 3.4 to 5.3 core-seconds a GB, so the bytes need 63 s. This is its healthy round, which took 227 s against a floor of 170 s.

| seconds from the opening until | half | 90% | the last | long tail |
| --- | --: | --: | --: | --: |
| banks had the key | 60.2 | 88.2 | 90.4 | 2.1 |
| banks had sent their last byte | 103.8 | 138.5 | 166.8 | 28.2 |
| banks had a receipt | 136.0 | 143.6 | 171.0 | 27.4 |
| banks had the manifest | 172.7 | 172.7 | 172.7 | 0.0 |
| banks had the result | 211.6 | 224.6 | 227.4 | 2.8 |
| nodes had taken 95% of their bytes | 140.5 | 161.5 | 164.5 | 3.0 |
| nodes had written 95% of theirs | 164.0 | 165.5 | 166.0 | 0.5 |
| nodes had served 95% of the result | 211.0 | 211.5 | 211.5 | 0.0 |

| a bank's wait in seconds | typical | slowest 1% |
| --- | --: | --: |
| receipt | 22.2 | 40.3 |
| added | 41.7 | 57.5 |

| until 144 s | computing | its system calls | carrying packets | on disk | taken by the host | idle | banks queued for | GB in; out; written; read, in the round |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| node-1 | 16% | 9% | 29% | 2% | 12% | 31% | processor 1% | 13.6; 13.3; 16.4; 13.5 |
| node-2 | 14% | 9% | 27% | 2% | 12% | 36% | nothing | 12.9; 14.1; 15.4; 9.7 |
| node-3 | 11% | 9% | 21% | 1% | 27% | 32% | processor 2% | 7.2; 10.0; 8.4; 2.6 |
| node-4 | 13% | 10% | 22% | 1% | 30% | 24% | processor 1% | 8.3; 10.3; 9.7; 4.2 |
| node-5 | 17% | 9% | 29% | 2% | 13% | 30% | nothing | 15.2; 13.7; 18.2; 12.9 |
| node-6 | 15% | 8% | 31% | 2% | 10% | 33% | processor 4% | 16.7; 12.9; 19.3; 11.5 |
| node-7 | 15% | 8% | 32% | 2% | 8% | 34% | nothing | 17.1; 15.8; 20.6; 15.7 |
| node-8 | 13% | 9% | 30% | 1% | 15% | 32% | processor 2% | 11.6; 11.7; 13.8; 8.1 |
| node-9 | 10% | 7% | 22% | 1% | 21% | 39% | nothing | 7.4; 10.7; 8.7; 3.4 |
| node-10 | 14% | 8% | 29% | 2% | 15% | 31% | processor 1% | 16.0; 15.5; 19.2; 14.5 |
| node-11 | 13% | 8% | 19% | 1% | 32% | 26% | memory 4%, processor 23% | 13.1; 12.2; 15.7; 11.7 |
| node-12 | 15% | 9% | 29% | 2% | 15% | 30% | nothing | 14.0; 12.4; 16.3; 10.8 |

32 banks were in, and 0 left out. For each byte uploaded, the banks sent 1.00, 1.31 went between nodes, 2.74 were written and 1.79 read. The nodes spent 16.1 core-seconds on a GB.

**The machines waited for a third of their time.** Uploads now take what the links need, 43 s against 41, and slow machines take half the bytes of quick ones.
What is left is *after the last byte*: a bank typically waits 18 s for the checkpoint that gives it a third disk, and the last bank had also stood 34 s at a door. The slowest 1% are one starved generator's downloads.

## 10,000 banks with all of it

Commit b8e30f59 published its first round after 293 s, with the nodes a quarter to a half idle. [The door's window](window.md#10000-banks-in-three-sites) was too narrow for small updates between far sites, and we ended that run.
These rounds are of commit 29ced874, which mends that, on the same machines. We did not measure plain TCP on them. At 2.9 core-seconds a GB, the bytes need 74 to 87 s.

| round | published, s | left out | added wait: typical; slowest 1% | target | the banks sent | nodes' core-s a GB | idle; taken by the hosts |
| --- | --: | --: | --: | --: | --: | --: | --: |
| the first | 254 | 0 | 129; 157 | 35 | 1.35 | 14.3 | 15%; 18% |
| the second | 257 | 0 | 121; 132 | 20 | 1.33 | 13.4 | 18%; 15% |
| the leader's site is lost | 305 | **364** | 173; 192 | 35 | 1.35 | 14.6 | 28%; 14% |

**That is no better than commit c4827ed2 on other machines,** except that fewer banks were left out. The first round was worse, and we cannot say how much of that is the machines'. The banks' second copies gain little for `compact`.
The last banks queued at the doors, for 7 s typically and 86 s in the slowest 1%. The download took 11 s typically, and 21 s in the first round, which fetches the whole average.

## What stands in the way

- **Two disks need every byte to enter two machines.** On these, carrying it in takes a third of the time, and decrypting, hashing and adding it most of another. That holds six nodes to 1.4 to 1.6 times c092c165, and fifteen to about 45 banks a second, where 74 arrive.
- **A saturated machine is still 10 to 20% idle,** as it is under a flood of plain TCP.
- **With 10,000 banks, groups are fixed at the opening,** so the group of the slowest machine ends last. And a close is put off by one deadline at most, so too small a cluster leaves banks out.
- **With a very large model, the last checkpoint, its copy and the results follow one another,** after the last byte.

## The release's own runs

The figures above are of five commits, one run each, and Harrowgate's predates the last changes to the door's window. One machine cannot say whether they hold for the code that is released. So there are three questions left.

1. Does Harrowgate meet its 8 s on six nodes, in more than one round of each kind? And what do the same machines carry against c092c165, in three alternating pairs?
2. Was the miss of three sites, 6.2 s against 5, the code's or one slow generator's? If twelve nodes pass, do nine?
3. If the rule for putting off a close or the last checkpoint changes, is any of 10,000 banks still left out, and what does a billion parameters wait for?

The clusters are the smallest that the targets name, with as many generators as hold the ciphertexts.

[benchmarks/results](../benchmarks/results) has the last report of each workload. Every sum was checked, and was right.

### Harrowgate, on two sets of machines

Each run had four rounds, with the busiest node killed for 60 s in the second and the fourth. Nobody was left out.

| commit | plain TCP, core-s a GB | added wait by round, s | receipt wait by round, s | the last receipt with a kill |
| --- | --: | --: | --: | --: |
| ed4ec82b | 2.5 to 3.5 | 3.3, 3.7, 3.1, 4.0 | 18, 31, 12, 26 | 149.4 s in the second round |
| ab74ca6c | 1.9 to 2.8 | 2.7, 3.2, 3.3, 3.0 | 9, 17, 8, 10 | 132.6 s |

The second set was a fifth quicker, which is the difference between no slack and some. The two commits differ only in mends. This is the second round of ab74ca6c, in which node-6 was killed.
Its bytes need 53 s of the 10.5 cores that the hosts left.

| seconds from the opening until | half | 90% | the last | long tail |
| --- | --: | --: | --: | --: |
| banks had the key | 55.7 | 109.1 | 120.2 | 11.1 |
| banks had sent their last byte | 69.3 | 122.5 | 129.9 | 7.4 |
| banks had a receipt | 74.8 | 124.9 | 132.6 | 7.7 |
| banks had the manifest | 150.4 | 150.5 | 150.7 | 0.3 |
| banks had the result | 153.3 | 153.4 | 153.6 | 0.2 |
| nodes had taken 95% of their bytes | 121.9 | 123.4 | 123.4 | 0.0 |
| nodes had written 95% of theirs | 122.9 | 124.4 | 124.4 | 0.0 |
| nodes had served 95% of the result | 153.4 | 153.4 | 153.4 | 0.0 |

| a bank's wait in seconds | typical | slowest 1% |
| --- | --: | --: |
| receipt | 8.5 | 16.5 |
| added | 3.0 | 3.2 |

| until 125 s | computing | its system calls | carrying packets | on disk | taken by the host | idle | banks queued for | GB in; out; written; read, in the round |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| node-1 | 16% | 8% | 33% | 3% | 16% | 24% | processor 29% | 25.3; 5.4; 26.9; 3.6 |
| node-2 | 17% | 9% | 39% | 3% | 10% | 22% | processor 8% | 27.3; 6.3; 29.2; 4.3 |
| node-3 | 19% | 9% | 39% | 3% | 11% | 19% | processor 25% | 25.0; 4.5; 26.5; 3.2 |
| node-4 | 18% | 9% | 38% | 3% | 12% | 21% | processor 20% | 25.8; 5.2; 27.5; 3.6 |
| node-5 | 12% | 7% | 19% | 2% | 35% | 25% | link 2%, processor 23% | 13.3; 3.0; 14.2; 2.0 |
| node-6 | 7% | 4% | 20% | 1% | 3% | 65% | processor 10% | 12.7; 1.9; 13.3; 0.9 |

290 banks were in, and 0 left out. For each byte uploaded, the banks sent 1.85, 0.38 went between nodes, 2.37 were written and 0.30 read. The nodes spent 6.5 core-seconds on a GB.

**The machines were busy while banks came, and then waited for the deadline.** The added wait is the download. The last banks to have a receipt were the stragglers, whose links need 125 s.

Then all 300 banks began at once. The rate is their 60 GB over the time to the close. The runs of a pair followed each other on the same machines.

| machines | c092c165, MB/s | today, MB/s | ratio | nodes' core-s a GB: then; today | the banks sent, today |
| --- | --: | --: | --: | --: | --: |
| the first set, with ed4ec82b | 303 | 466 | 1.54 | 12.3; 7.8 | 1.77 |
| the second, with ab74ca6c | 388 | 599 | 1.54 | 9.2; 5.5 | 1.83 |
| the same again | 345 | 619 | 1.80 | 10.0; 5.3 | 1.84 |

**That misses the aim of twice.** On the second set the hosts took 16 and 17% of the machines' time from c092c165, and 12 and 11% from today's code, which flatters the ratio by about a twentieth.
The bytes need 54 s there, and took 97 and 100 s. The bottleneck is the same as before: every byte must enter two machines, and the tunnel costs more than the node does.

### Three sites pass on twelve nodes, and on nine (commit ed4ec82b)

The nine were nine of the same twelve machines. Ten generators played the banks, where there had been eight. Nobody was left out.

| the leader's site | added wait on twelve; nine | target | receipt wait on twelve; nine | the banks sent, on twelve; nine |
| --- | --: | --: | --: | --: |
| works | 2.2; 3.2 | 5 | 6; 10 | 1.15; 1.71 |
| is silent from the peak | 4.3; 4.2 | 8 | 14; 29 | 1.43; 1.69 |
| from the close | 6.6; 6.8 | 8 | 8; 13 | 1.49; 1.69 |
| in the download | 4.0; 5.5 | 8 | 16; 12 | 1.65; 1.76 |

So the earlier 6.2 s was probably its slow generator's. Even these generators were up to 81% busy during the downloads. A site that goes silent at the close costs about 2.5 s before the round publishes, and the rest is the download from fewer nodes.

### A billion parameters (commit 8ee7544f)

| round | closed, s | added wait | target | the upload beyond its link; the wait after it | nodes' bytes in; written; read | nodes' core-s a GB |
| --- | --: | --: | --: | --: | --: | --: |
| no fault | 140.9 | 11.9 | 15 | 6.3; 9.5 | 2.42; 2.78; 1.63 | 13.4 |
| the busiest node killed | 154.5 | **25.7** | 15 | 8.3; 15.4 | 2.61; 2.97; 2.11 | 14.6 |

The ideal close is at 131 s, and nobody was left out. No change since the run that added 57 s was made for this workload, apart from the wider floor of the door's window. The rest of the gain is the machines': no generator was starved this time.
The nodes that worked were idle for 34 to 48% of the time, apart from one slow one, and banks seldom queued at a door. **So the cluster waits, and is not full:** for the sums that are a bank's third copy, which come later when a dead node's shards must be added up again.
There is no table of the banks' phases, since we fetched the records before four of the generators had written theirs.

### 10,000 banks

| commit | plain TCP, core-s a GB | round | closed, s | left out | added wait | target | nodes' core-s a GB |
| --- | --: | --- | --: | --: | --: | --: | --: |
| ed4ec82b | 2.1 to 3.3 | a first one, which loses the leader's site | 261 | **3** | **162** | 35 | 12.1 |
| 3d318072 | 2.8 to 4.2 | the first | 197 | 0 | **78** | 35 | 12.1 |
| | | the second | 220 | 0 | **88** | 20 | 12.0 |
| | | the third, which loses the leader's site | 308 | **823** | **194** | 35 | 16.6 |
| | the same machines | a first one, which loses it | 272 | 0 | **173** | 35 | |
| without 6e53ea0a | the same machines | the same again | 279 | 0 | **174** | 35 | |

The three banks of the first row had [waited at the lost nodes](a-crowd-that-waits.md#banks-that-waited-at-a-lost-site), which 3d318072 mends. This is its second round, whose bytes need 85 s.

| seconds from the opening until | half | 90% | the last | long tail |
| --- | --: | --: | --: | --: |
| banks had the key | 87.4 | 159.0 | 216.5 | 57.5 |
| banks had sent their last byte | 102.0 | 177.0 | 218.2 | 41.2 |
| banks had a receipt | 110.7 | 186.3 | 220.6 | 34.3 |
| banks had the manifest | 223.9 | 225.4 | 238.6 | 13.2 |
| banks had the result | 235.1 | 237.1 | 238.9 | 1.9 |
| nodes had taken 95% of their bytes | 188.3 | 207.3 | 207.8 | 0.5 |
| nodes had written 95% of theirs | 191.3 | 207.8 | 208.8 | 1.0 |
| nodes had served 95% of the result | 236.3 | 237.3 | 237.3 | 0.0 |

| a bank's wait in seconds | typical | slowest 1% |
| --- | --: | --: |
| receipt | 34.5 | 103.3 |
| added | 85.0 | 87.9 |

| until 186 s | computing | its system calls | carrying packets | on disk | taken by the host | idle | banks queued for | GB in; out; written; read, in the round |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| node-1 | 23% | 9% | 41% | 2% | 12% | 12% | processor 83% | 20.1; 9.8; 21.4; 1.9 |
| node-2 | 21% | 8% | 39% | 3% | 10% | 20% | processor 38% | 21.4; 9.7; 22.6; 1.6 |
| node-3 | 22% | 9% | 44% | 2% | 13% | 10% | memory 5%, processor 93% | 30.4; 15.9; 30.6; 2.9 |
| node-4 | 21% | 9% | 36% | 2% | 14% | 17% | processor 68% | 19.2; 11.3; 19.9; 1.8 |
| node-5 | 21% | 9% | 39% | 2% | 14% | 15% | processor 75% | 22.6; 10.3; 23.1; 1.5 |
| node-6 | 20% | 8% | 40% | 2% | 11% | 18% | processor 91% | 25.5; 12.1; 26.7; 1.6 |
| node-7 | 21% | 8% | 42% | 2% | 12% | 15% | memory 3%, processor 84% | 24.5; 13.1; 25.4; 2.7 |
| node-8 | 20% | 8% | 44% | 2% | 12% | 14% | processor 92% | 24.4; 10.5; 25.8; 1.6 |
| node-9 | 21% | 8% | 41% | 2% | 12% | 17% | processor 92% | 25.5; 8.9; 26.4; 0.8 |
| node-10 | 19% | 8% | 40% | 2% | 11% | 20% | processor 88% | 23.3; 9.9; 24.4; 1.7 |
| node-11 | 21% | 8% | 42% | 2% | 12% | 16% | processor 91% | 26.0; 11.8; 26.8; 2.1 |
| node-12 | 21% | 8% | 42% | 3% | 12% | 15% | processor 72% | 26.3; 10.8; 27.7; 1.6 |
| node-13 | 20% | 9% | 44% | 2% | 14% | 10% | memory 3%, processor 92% | 26.2; 16.1; 26.5; 3.0 |
| node-14 | 21% | 9% | 44% | 2% | 12% | 12% | processor 96% | 18.2; 10.5; 18.1; 1.8 |
| node-15 | 20% | 9% | 43% | 2% | 12% | 14% | processor 70% | 27.2; 12.9; 28.0; 1.8 |

10000 banks were in, and 0 left out. For each byte uploaded, the banks sent 1.47, 0.67 went between nodes, 2.21 were written and 0.17 read. The nodes spent 12.0 core-seconds on a GB.

**The machines were full.** Two fifths of their time went on carrying packets, and a fifth on the node's own computing. They took about 45 banks a second, where 74 arrive.
Without a site, the round needs about two deadlines, and [a close is put off no longer](time-that-is-owed.md). So a little decides whether anybody is left out.

The third round was behind before it lost the site. Two nodes took half the bytes of the others, two more were short of memory for two thirds of the time, and receipts came at two thirds of the second round's rate.
After the loss there was hardly a receipt for 35 s, against 15 s in the first row. We did not trace either. The last banks also had the manifest up to a minute late, as in the first row, which is not traced either.
We suspected [the new choice of a group's helper](groups-behind.md), commit 6e53ea0a, and played the last two rows for that. It did no harm there, and one pair is too few to show its gain.

### What is left

- **Every byte must enter two machines,** and on these the tunnel costs more than the node. That holds six nodes to 1.5 to 1.8 times c092c165, and fifteen to 45 banks a second.
- **With a very large model, a receipt waits for a checkpoint,** and a dead node's shards must be added up again.
