# A crowd that waits

## The problem

On 15 separate two-core nodes, the first round of `workloads/network-three-sites.toml` had not closed after 280 s (commit d5b86c8c). An older commit had published it after about 160 s.
At 60 s the nodes were 85% busy, mostly with pieces. At 220 s they were full, and each took only 10 to 25 MB/s. There was no election.

## What the counters showed

| | |
| --- | --- |
| The leader's etcd had sent 3.6 GB to its clients, and two other voters 0.3 and 0.6 GB | Reads of ranges took 8% of its process at 60 s, and 18% at 240 s |
| For 500 commits, a node had about 2,000 questions about the third disk and 3,000 confirmations | Each bank should cause at most one and two |
| A node had refused 14,000 to 43,000 waits for the manifest, and answered 32,000 to 48,000 pings | Two that we looked at had over 5,000 idle connections, and at one 2,700 waited for a handshake |

So one cost grew with the square of the banks, and three reactions to a slow ledger made it slower.

1. A bank whose entry was pending went from node to node, through the whole cluster, to ask about its third disk.
2. A node outside its group does not follow its entry. Asked to confirm it, **that node listed all the group's receipts from the ledger**, up to 2,000 of them, to learn whether this one was saved.
3. Once the ledger took over 2 s, every node stopped its pulses, in case it had missed the publication. All waiting banks then moved to other nodes, which were as far behind, and each move cost handshakes and pings.
4. A node whose view was old gave each call less time, down to 0.5 s. That included the marks which would have ended the banks' waits.

## What changed

- **Whether an entry is saved takes three keys:** the mark, the marked entry and the bank's own. Only an entry that needs no mark, and stands behind it, still takes the list. A busy cluster has few of those.
- **A bank in a crowd asks its own replicas about the third disk**, until one fails or 30 s have passed. The node holds that question for longer as more entries are pending, and only one caller at a time tries to save a long list by its pieces.
- **With 1,000 banks, pulses go on** until the view is 30 s old, or 8 s near the round's end. A bank pauses from its second failed wait in a row.
  So a node that has lost only the ledger at the close costs its banks up to 6 s more.
- **A call's time shrinks with the ledger's silence**, and no longer with its slowness. A node's own loops always get the full 4 s.

These were not timed one by one, and one machine does not show the collapse: it needs groups of thousands, and a ledger that is far away.

## The second run

Commit 6657f224 did not collapse. Its machines were slower, and needed 103 s for the bytes alone. The round closed at 316 s with 9,114 banks, and the added wait was 219 s, so **the target is still missed by far**.
At 100 s, two nodes spent 4 to 5% of their process on handshakes, and under 1% on waiting banks. In the download, handshakes were 22%.

| for each bank | | why |
| --- | --: | --- |
| pings | 29 | A bank makes too few calls to learn that nodes are slow, so it takes 0.7 s for silence. A ping needs a second connection |
| handshakes that were not finished | 18 | We take these for dials that outlived their calls: Go cancels those when idle connections are closed. The node computed each all the same |
| questions about the round | 15 | Among them is whether its pieces are lost: once a minute, and after each poll while the round is closed |
| polls for the manifest | 32 | These are the usual ones of 6 s, on a connection that stays |

- **One of 1,000 banks or more now expects 1.25 s for a handshake or a ping from the start.** Every rule for lateness already follows that figure, so pings, doubts about a site and second calls all come later. The price is that a node which really stops costs such a bank about 6 s, from 2.
- **A node looks whether the caller is still there** before it computes a handshake.
- **Such a bank asks about lost pieces** after 30 s of a closed round, or five minutes of an open one.
- **Its pause is 8 s at most.** It had been 16 s, and a tenth of the banks learnt of the manifest over 26 s late.

On one machine, 2,400 small banks came within 10 s to three nodes that shared one core. In one run each, these changes took the pings from 4,478 to 935, and the unfinished handshakes from 2,236 to none.
The nodes' processor time fell only from 27.9 s to 27.3, and the added wait stayed at 18 s, since that core was full either way.

That run showed one more cost. On a busy cluster nearly every commit is answered as pending, and each bank then had the replicas sign for it alone, twice if they were slow.
The banks that one mark saves now share one statement, as those that commit together do. In one more run that took the requests for a bank from 16.7 to 13.2, the processor time to 22.1 s, and the p99 added wait to 12 s. The machine was less busy by then.

## The third run

At commit a848992b, on machines that were a fifth quicker, all 10,000 banks were in and no handshake was left unfinished. The nodes spent 11.5 core-seconds on a GB, from 22. That commit has other changes too.
The added wait was 104 s, **which still misses the target of 35 s for a first round**. The nodes were 20 to 37% idle while their doors held banks back for want of processor time.

## Signs of life that do not grow with the crowd

Three rounds of commit c4827ed2 added 108, 147 and 191 s, the last with a site lost. In their profiles, the waits for the manifest took 5.5% of a node's own time, and up to 17% late in a round.
Once the deadline had passed, every waiting bank got a pulse every 375 ms. Each also asked anew every 6 s, 19 to 25 times in all. By their calls' lengths, a bank caused about 140 heartbeats, half of them for the slow banks' pieces and half in the download.
Each of those is a packet and its acknowledgement, on machines whose largest cost is packets. And none was of much use, since such a bank waited 2.5 s more for each anyway.

**One figure now sets them all.** `timing.Crowding` is 2 ms for each bank that a node has, up to 1.25 s, and 0 below 1,000 banks.

| | before | 250 banks for each node | 625 or more |
| --- | --: | --: | --: |
| a heartbeat, s | 0.4 | 0.4 | 0.95 |
| a pulse; near the close, s | 3; 0.375 | 3; 0.5 | 5; 1.25 |
| a wait for the manifest while the round is open, s | 6 | 12 | 30 |
| a bank gives up a stopped node after, s | 6.25 | **2** | **3.75** |

The last row also has a smaller margin. A bank waited four times as long as it expected a ping to take, whether it had measured that or only assumed it. What is assumed now gets twice.
The price is that a node which stops just at the close is noticed up to 0.9 s later by the banks that wait there, and one that stops earlier up to 2 s later. A long wait ends within 10 s of the close, so lost pieces are asked for at most 4 s later.

On one machine, 2,000 banks sent 2.3 MB each within 30 s to three nodes that shared two cores. These are one run each.

| | before | after |
| --- | --: | --: |
| the nodes' writes to the kernel | 326,000 | 257,000 |
| waits that ended without a manifest | 5,386 | 779 |
| pings | 4,475 | 2,760 |
| handshakes that were not finished | 504 | 445 |
| the nodes' core-seconds | 79.1 | 77.9 |

So it saves a fifth of the writes, and hardly any time where packets are cheap.

Then 1,200 banks with tiny updates came to six nodes, and one node was paused for 12 s. These are one run each, on four busy cores.

| | before | after |
| --- | --: | --: |
| paused amid the uploads: the wait for a receipt, p99; longest, s | 3.1; 4.6 | 1.5; 2.6 |
| paused at the close: the added wait, p99, s | 3.6 | 1.2 |

## The last manifests

One bank in a hundred got its manifest 12 to 30 s after the others. That had two causes.

- **The manifest stood in the node's queue for its link**, behind 3 to 6 s of shards, and a queued answer has no pulses. By the code, the bank then takes the node for silent, moves, pauses, and queues again. We did not trace one that did. Manifests now go first.
- **Two of the 16 generators had lost 60 to 69% of their time to their hosts.** In round 2 they had 199 of the last 200 manifests and all of the last 500 downloads. Thirteen of the others ended their downloads within 16 s, and those two within 27 and 34.
  The report said that they used a quarter of their cores, since it counted only the process. It now counts the whole machine.

The generators also cause the slow start of the download. For its first 3 s they were 2 to 13% idle and the nodes half idle, since each checks 625 manifests and makes about 1,250 handshakes. A real bank does that once, in about 10 ms.
We did not let the lab's banks share that work, because it is the real client's check. So about 2.5 s of the added wait are the lab's.

## What stands in the way

**The nodes cannot take the bytes in.** Each must receive 23 GB, since every piece goes to two disks. They took 110 to 180 MB/s, where plain TCP gave about 200. So the round needs 115 s of plain TCP alone, and the banks have 135 s to arrive.
A node took about 55 MB/s of updates here, and 63 to 72 MB/s with Harrowgate's 300 banks. So all that comes with the number of banks is now worth a quarter at most, and the target needs a third more.

| what else we found | its worth | why it stays |
| --- | --- | --- |
| The groups ended between 176 and 210 s, and between 205 and 247 | about 20 s | A bank's group is fixed at the opening, and the hosts slow machines down afterwards. Its receipt is a key of that group, so it cannot move |
| The download of 100 GB takes 17 to 21 s at the nodes' full speed | the floor of a first round | Later rounds take half |
| At its end, one node of a group still has a queue of 2 s | 2 s | Nodes could serve the banks in one common order. That would halve the median wait too, but the last banks would then hear nothing for 18 s, which three rules take for trouble |
| Handshakes, the collector, the ledger's writes and its compaction, and the questions about the third disk | 2 to 5% of a node's own time each | The node's own time is under a third of the machine's |
| The sampling of the metrics | 5% of it | It is the measurement's |

**With a site lost, 1,498 banks were left out,** although they had come in time. The close is [put off by at most one more deadline](time-that-is-owed.md), and ten nodes needed more than those 300 s. That bound is what keeps a liar from holding a round, so we left it.

## Banks that waited at a lost site

At commit ed4ec82b, 10,000 banks on 15 separate machines lost a site, and the round closed after 261 s, well within its bound. **Three banks were left out all the same.**
The doors had been empty for about 30 s. The three had begun in time, but had the key only 2, 31 and 41 s after the close. So no node had heard from them, and none was owed anything.

A bank waits at one node, and now and then asks another whether it has room. In a crowd it pauses for 15 s between those questions. A dial to a silent node also fails after 15 s.
The bank then went to wait at the next node, and its pause began anew. The nodes that it doubts come last in its list, so it could wait at all five of the lost site in turn, and ask nobody else.
The banks keep no log, so this is from the code, and from a test that plays such nodes in virtual time.

**A node that fails without a word now ends the pause.** The cells are the seconds from the end of the crowd until the bank has its key, in 690 orders of the nodes and lengths of the crowd.

| | 90% | 99% | the longest |
| --- | --: | --: | --: |
| before | 2 | 35 | 74 |
| the bank does not wait at a node that it knows to be silent | 2 | 35 | 74 |
| silence ends the pause | 2 | 7 | **16** |
| both | 2 | 7 | 16 |

The first idea gained nothing, and was left out. One dial of 15 s remains, and a round waits only 10 s for a bank that nobody hears. So a bank can still be left out if it turns to a lost node just as the last queue ends ([bug 590](bugs/590-a-bank-dials-a-lost-node-as-the-round-closes.md)).
A shorter limit for a newcomer's TCP connection would end that. But a full node is slow to accept too, and we had no run of a crowd to show what more dials would cost it.

## What a compact upload costs

Nodes spend 12 to 14.6 core-seconds on a GB of this workload, and 8 on one of Harrowgate. We looked for cheap gains in profiles of three runs on a busy machine, and of four separate machines after the loss of a site. **We found none, and changed nothing.**

| part of the nodes' own time | separate machines | 400 banks in three sites | `node-compact`, 150 banks | 4,000 banks of 1.1 MB |
| --- | --: | --: | --: | --: |
| receiving, decrypting and hashing pieces | 27% | 15% | 26% | 7% |
| handshakes | 4% | 3% | 2% | 13% |
| the collector | 5% | 1% | 1% | 4% |
| the fold and its sums | 4% | 5% | 6% | 3% |
| waits for the manifest | 1% | 1% | under 1% | 1% |
| growing stacks | 1% | 1% | 1% | 1% |

The last three columns include the nodes' start, and the second and the last had their data in memory. With 4,000 banks in one group, the largest scans of all receipts took 0.8% and 0.4%. So nothing grows with the square of the banks.
A bank with an update of 1.1 MB cost 24 ms in all, where one of this workload costs about 200 ms on separate machines. The rest of the difference from Harrowgate is probably in the bytes. A bank downloads 0.6 bytes for each that it uploads, against 0.07, and 0.68 go between nodes, against 0.39.
The node's own time is under a third of those machines', so a hundredth of it is little.

| weighed, and not built | the most that it could gain |
| --- | --- |
| A table of the fingerprint's coefficients for rows, which are hashed anew for each ciphertext | 0.7% of the node's own time |
| No look at the disk's free room while a slow piece arrives | 0.6%, in a run with many stragglers |
| Banks go on sending both copies while a close is put off | About 3% of the round (*estimated*). A bank that takes longer for it could miss the close |

The 28% of idle time in an earlier round with a site lost probably counted the five lost nodes. In this round the ten that were left were 12 to 27% idle. Five of them had no queue 30 s before the last queue ended, which is [a matter of groups](groups-behind.md#the-helpers-site).
